// The tour that ToursTest describes, with go-zookeeper: tour ROOT SERVER SERVER.
package main

import (
	"bufio"
	"fmt"
	"os"
	"path"
	"sync"
	"time"

	"github.com/samuel/go-zookeeper/zk"
)

type quiet struct{}

func (quiet) Printf(string, ...interface{}) {}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// This client shows its application every event, also one for which it holds no watch.
var heard sync.Map

func hearOnce(event zk.Event) {
	if event.Type == zk.EventNodeDataChanged {
		if _, again := heard.LoadOrStore(event.Path, true); again {
			fmt.Println("heard again of", event.Path)
		}
	}
}

func connect(server string) *zk.Conn {
	client, _, err := zk.Connect([]string{server}, 40*time.Second, zk.WithEventCallback(hearOnce))
	check(err)
	return client
}

func ask(request string) {
	fmt.Println(request)
	must(bufio.NewReader(os.Stdin).ReadString('\n'))
}

func main() {
	zk.DefaultLogger = quiet{}
	root, open := os.Args[1], zk.WorldACL(zk.PermAll)
	holder, other := connect(os.Args[2]), connect(os.Args[3])
	check(holder.AddAuth("digest", []byte("holder:secret")))
	must(holder.Create(root, nil, 0, open))
	fmt.Println("numbered", path.Base(must(holder.Create(root+"/job-", nil, zk.FlagSequence, open))))

	if _, err := holder.Set(root, nil, 7); err == zk.ErrBadVersion {
		fmt.Println("stale version refused")
	}

	holder.Multi(
		&zk.CreateRequest{Path: root + "/half", Acl: open},
		&zk.CheckVersionRequest{Path: root, Version: 7})
	children, _, err := holder.Children(root)
	check(err)
	fmt.Println("failed multi left", len(children)-1)

	acl := append(zk.DigestACL(zk.PermAll, "holder", "secret"), zk.WorldACL(zk.PermWrite)...)
	must(holder.Create(root+"/private", []byte("old"), 0, acl))
	if _, _, err := other.Get(root + "/private"); err == zk.ErrNoAuth {
		fmt.Println("stranger refused")
	}

	check(zk.NewLock(holder, root+"/lock", open).Lock())
	_, _, changed, err := holder.GetW(root + "/private")
	check(err)
	_, _, spent, err := holder.GetW(root)
	check(err)
	must(other.Set(root, nil, -1))
	<-spent
	ask("kill the first server")
	must(other.Set(root+"/private", []byte("new"), -1))
	ask("start the first server")
	// It tries until it has a server, and so may overtake its list of watches.
	for _, _, err := holder.Get(root); err != nil; _, _, err = holder.Get(root) {
	}
	check((<-changed).Err)
	data, _, err := holder.Get(root + "/private")
	check(err)
	fmt.Println("woken to read", string(data))
	holders, _, err := holder.Children(root + "/lock")
	check(err)
	if _, stat, _ := holder.Get(root + "/lock/" + holders[0]); stat.EphemeralOwner == holder.SessionID() {
		fmt.Println("lock still held")
	}

	taken := make(chan error)
	go func() { taken <- zk.NewLock(other, root+"/lock", open).Lock() }()
	holder.Close()
	check(<-taken)
	fmt.Println("lock released by close")

	// This client parses srvr with the strictest pattern of any.
	if stats, ok := zk.FLWSrvr(os.Args[3:], time.Minute); !ok || stats[0].Mode == zk.ModeUnknown {
		panic(fmt.Sprint("srvr was not understood: ", stats[0].Error))
	}
	other.Close()
}
