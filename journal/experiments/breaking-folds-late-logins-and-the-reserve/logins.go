// Stock Go clients watch znodes that an ACL hides, and log in late, with several logins, long ACLs and breaks.
package main

import (
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/samuel/go-zookeeper/zk"
)

type client struct {
	*zk.Conn
	link net.Conn
}

func connect() *client {
	c := &client{}
	dial := func(n, a string, t time.Duration) (l net.Conn, err error) { l, err = net.DialTimeout(n, a, t); c.link = l; return }
	c.Conn, _, _ = zk.Connect(strings.Split(os.Args[1], ","), 6*time.Second, zk.WithDialer(dial), zk.WithLogger(log.New(io.Discard, "", 0)))
	c.Exists("/")
	return c
}

func heard(events <-chan zk.Event) string {
	select {
	case e, open := <-events:
		if !open {
			return "spent"
		}
		return e.Type.String()[9:]
	case <-time.After(1500 * time.Millisecond):
		return "-"
	}
}

func main() {
	owner := connect()
	owner.AddAuth("digest", []byte("ann:x"))
	var all sync.WaitGroup
	for n := 0; n < 36; n++ {
		all.Add(1)
		go func(n int) {
			defer all.Done()
			change, long, cut, path := []string{"create", "set", "delete"}[n%3], n/3%2 == 1, []string{"never", "before", "after"}[n/6%3], fmt.Sprint("/go-", n)
			again := n/18 == 1
			acl := zk.DigestACL(zk.PermAll, "ann", "x")
			for i := 0; long && i < 50; i++ {
				acl = append(acl, zk.DigestACL(zk.PermAll, fmt.Sprint("u", i), "x")...)
			}
			c := connect()
			if change != "create" {
				owner.Create(path, nil, 0, zk.WorldACL(zk.PermAll))
			}
			_, _, events, _ := c.ExistsW(path)
			if change == "create" {
				owner.Create(path, nil, 0, acl)
			} else if owner.SetACL(path, acl, -1); change == "set" {
				owner.Set(path, nil, -1)
			} else {
				owner.Delete(path, -1)
			}
			settle := func(when string) time.Duration {
				if cut == when {
					c.link.Close()
				}
				began := time.Now()
				for _, _, err := c.Exists("/"); err != nil; _, _, err = c.Exists("/") {
				}
				return time.Since(began).Round(100 * time.Millisecond)
			}
			c.AddAuth("digest", []byte("bob:x"))
			if again {
				c.ExistsW(path)
			}
			wait := settle("before")
			hidden := heard(events)
			c.AddAuth("digest", []byte("ann:x"))
			wait += settle("after")
			shown := heard(events)
			// A fresh watch must stay silent at a further login, and fire at the next change.
			exists, _, events, _ := c.ExistsW(path)
			c.AddAuth("digest", []byte("cy:x"))
			spare := heard(events)
			if exists {
				owner.Set(path, nil, -1)
			} else {
				owner.Create(path, nil, 0, acl)
			}
			fmt.Printf("%-6s long %-5t again %-5t cut %-6s | hidden %s | at login %s | spare %s | next %s | waited %s\n", change, long, again, cut, hidden, shown, spare, heard(events), wait)
		}(n)
	}
	all.Wait()
}
