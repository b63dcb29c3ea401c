// See fleet.py.
package main

import (
	"fmt"
	"github.com/samuel/go-zookeeper/zk"
	"os"
	"strings"
	"time"
)

func session(i int) {
	c, _, _ := zk.Connect(strings.Split(os.Getenv("CONNECT"), ","), 20*time.Second, zk.WithEventCallback(func(e zk.Event) {
		if e.State == zk.StateExpired {
			fmt.Println("EXPIRED")
		}
	}))
	for c.AddAuth("digest", []byte("u:p")) != nil {
	}
	c.Create("/s/e/go", nil, 3, zk.WorldACL(31))
	k, armed := fmt.Sprint("/s/k", i%4), int32(0)
	var watch <-chan zk.Event
	for ; ; time.Sleep(time.Duration(300+170*i) * time.Millisecond) {
		_, s, next, err := c.GetW(k)
		if err != nil {
			fmt.Println("ERROR", err)
			continue
		}
		if watch != nil && s.Version > armed {
			select {
			case <-watch:
				fmt.Println("EVENT")
			default:
				fmt.Println("WRONG no event for", k, armed, s.Version)
			}
		}
		watch, armed = next, s.Version
		if s, err = c.Set(k, nil, armed); err == nil {
			fmt.Println("ACK", k, s.Version)
		} else if err != zk.ErrBadVersion {
			fmt.Println("UNKNOWN", k, err)
		}
	}
}
func main() {
	for i := 0; i < 8; i++ {
		go session(i)
	}
	select {}
}
