// doubtful SERVER PREFIX COUNT: sets so many watches, and makes a call at each disconnect. See doubtful.py.
package main

import (
	"fmt"
	"io"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/samuel/go-zookeeper/zk"
)

func main() {
	prefix := os.Args[2]
	count, _ := strconv.Atoi(os.Args[3])
	var c *zk.Conn
	var calls, ready int32
	call := func() {
		id := atomic.AddInt32(&calls, 1)
		fmt.Println("call", id)
		for _, _, err := c.Exists(prefix); err != nil; _, _, err = c.Exists(prefix) {
			time.Sleep(time.Millisecond)
		}
		fmt.Println("done", id)
	}
	c, _, _ = zk.Connect([]string{os.Args[1]}, 20*time.Second, zk.WithEventCallback(func(e zk.Event) {
		if e.Type == zk.EventNodeDataChanged {
			i, _ := strconv.Atoi(e.Path[len(prefix)+1:])
			fmt.Println("event", i)
		} else if e.State == zk.StateExpired {
			fmt.Println("expired")
		} else if e.State == zk.StateDisconnected && atomic.LoadInt32(&ready) == 1 {
			go call()
		}
	}))
	call()
	var all sync.WaitGroup
	for i := 0; i < count; i++ {
		all.Add(1)
		go func(i int) {
			if _, _, _, err := c.GetW(fmt.Sprintf("%s/%0*d", prefix, 35-len(prefix), i)); err != nil {
				fmt.Println("unset", i)
			}
			all.Done()
		}(i)
	}
	all.Wait()
	atomic.StoreInt32(&ready, 1)
	fmt.Println("ready")
	io.Copy(io.Discard, os.Stdin)
	atomic.StoreInt32(&ready, 0)
	c.Close()
}
