// watcher SERVER SESSIONS PATHS
package main

import (
	"fmt"
	"math/rand"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/samuel/go-zookeeper/zk"
)

func watch(c *zk.Conn, i int) (events <-chan zk.Event) {
	path := fmt.Sprint("/w/d", i)
	if i >= 40 {
		path += strings.Repeat("x", 400)
	}
	if i%4 == 0 && rand.Intn(3) > 0 {
		_, _, events, _ = c.ChildrenW("/w/c" + path[4:])
	} else if i%4 == 0 {
		_, _, events, _ = c.ExistsW("/w/c" + path[4:])
	} else if rand.Intn(2) == 0 {
		_, _, events, _ = c.GetW(path)
	} else {
		_, _, events, _ = c.ExistsW(path)
	}
	return
}

func main() {
	sessions, _ := strconv.Atoi(os.Args[2])
	paths, _ := strconv.Atoi(os.Args[3])
	for s := 0; s < sessions; s++ {
		go func(first int, pause time.Duration) {
			c, _, _ := zk.Connect([]string{os.Args[1], os.Args[1]}, 6*time.Second)
			for c.AddAuth("digest", []byte("u:p")) != nil {
			}
			for i := 40; i < paths; i++ {
				go func(i int) {
					for ; ; time.Sleep(time.Second) {
						if events := watch(c, i); events != nil {
							<-events
						}
					}
				}(i)
			}
			for range time.Tick(pause) {
				if paths < 40 {
					go watch(c, (first+rand.Intn(paths))%40)
				} else {
					go watch(c, rand.Intn(40))
				}
			}
		}(4*s, []time.Duration{20, 100, 1500}[s%3]*time.Millisecond)
	}
	select {}
}
