// stock SERVERS STOP_FILE: the Go client's share of the work that stock.py checks.
package main

import (
	"fmt"
	"math/rand"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"github.com/samuel/go-zookeeper/zk"
)

func now() int64 {
	var t syscall.Timespec
	syscall.Syscall(syscall.SYS_CLOCK_GETTIME, 1, uintptr(unsafe.Pointer(&t)), 0)
	return t.Nano()
}

func move(c *zk.Conn) {
	key, sent := fmt.Sprint("r", rand.Intn(3)), now()
	say := func(what, key string, value any) { fmt.Println("go", what, key, sent, now(), value) }
	ok := func(err error, written string) bool {
		if err != nil {
			say("failed", written, strings.ReplaceAll(err.Error(), " ", "_"))
		}
		return err == nil
	}
	if rand.Intn(3) == 0 {
		path, err := c.Create("/stock/q/n", nil, zk.FlagEphemeral|zk.FlagSequence, zk.WorldACL(zk.PermAll))
		if ok(err, "None") {
			number, _ := strconv.Atoi(path[len(path)-10:])
			say("name", "q", number)
			c.Delete(path, -1)
		}
		return
	}
	_, stat, events, err := c.GetW("/stock/" + key)
	if !ok(err, "None") {
		return
	}
	say("get", key, stat.Version)
	time.Sleep(50 * time.Millisecond)
	sent = now()
	if stat, err = c.Set("/stock/"+key, []byte("go"), -1); !ok(err, key) {
		return
	}
	say("set", key, stat.Version)
	select {
	case event := <-events:
		say(event.Type.String(), key, 0)
	case <-time.After(90 * time.Second):
		say("WRONG", key, "no_event")
	}
}

func main() {
	var all sync.WaitGroup
	for i := 0; i < 3; i++ {
		c, _, _ := zk.Connect(strings.Split(os.Args[1], ","), 20*time.Second)
		all.Add(1)
		go func() {
			for _, err := os.Stat(os.Args[2]); err != nil; _, err = os.Stat(os.Args[2]) {
				move(c)
			}
			c.Close()
			all.Done()
		}()
	}
	all.Wait()
}
