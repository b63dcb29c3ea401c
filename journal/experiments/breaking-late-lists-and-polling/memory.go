// memory SERVER PID: one session restores 20,000 watches, and then sets and spends new ones.
package main

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"sync"
	"time"

	"github.com/samuel/go-zookeeper/zk"
)

const count = 20000

func each(round int, do func(i int, path string) error) {
	var all sync.WaitGroup
	for w := 0; w < 200; w++ {
		all.Add(1)
		go func(i int) {
			for ; i < count; i += 200 {
				if err := do(i, fmt.Sprint("/m", round, "-", i)); err != nil {
					panic(err)
				}
			}
			all.Done()
		}(w)
	}
	all.Wait()
}

func measure(when string) {
	out, _ := exec.Command("sh", "-c", "$JAVA_HOME/bin/jcmd "+os.Args[2]+
		` GC.class_histogram | awk '/java.lang.Long |\.LocalSubscription$/{printf "%s %s, ", $2, $4} /^Total/{print $3, "bytes"}'`).Output()
	fmt.Print(when, ": ", string(out))
}

func main() {
	var link net.Conn
	c, _, _ := zk.Connect(os.Args[1:2], 6*time.Second, zk.WithDialer(func(network, to string, _ time.Duration) (_ net.Conn, err error) {
		link, err = net.Dial(network, to)
		return link, err
	}))
	reconnect := func() { link.Close(); time.Sleep(3 * time.Second) }
	events := make([]<-chan zk.Event, count)
	for round := 0; round < 12; round++ {
		each(round, func(i int, path string) (err error) { _, _, events[i], err = c.ExistsW(path); return })
		if round == 0 {
			reconnect()
		}
		each(round, func(i int, path string) error {
			c.Create(path, nil, 0, zk.WorldACL(zk.PermAll))
			<-events[i]
			return c.Delete(path, -1)
		})
		if round%4 == 0 || round == 11 {
			time.Sleep(15 * time.Second)
			measure(fmt.Sprint("round ", round))
		}
	}
	reconnect()
	measure("reconnected")
}
