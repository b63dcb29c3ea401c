// Starts and ends the workload.
package main

import (
	"bufio"
	"fmt"
	"math"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"
)

func mntr(addr string) {
	if c, err := net.Dial("tcp", addr); err == nil && *alone {
		c.Write([]byte("mntr"))
		figures := map[string]string{}
		for in := bufio.NewScanner(c); in.Scan(); {
			name, value, _ := strings.Cut(in.Text(), "\t")
			figures[name] = value
		}
		record('N', 0, []byte("0 mntr "+figures["zk_znode_count"]+" "+figures["zk_ephemerals_count"]))
	}
}

// Three witnesses watch the whole tree. They give the zxids of writes whose replies were lost.
func load(term chan os.Signal) {
	var witnesses []*Client
	setQuotas()
	mntr(addrs[0])
	for i := 0; i < 3; i++ {
		w := newClient("witness", i, 40*time.Second, addrs)
		w.addrs = append(append([]string{}, addrs[i%len(addrs):]...), addrs[:i%len(addrs)]...)
		w.loggedIn = true
		go w.run()
		w.insist(Op{code: opAddWatch, path: "/h", arg: 1})
		witnesses = append(witnesses, w)
		go func(i int) {
			for !w.isOver() {
				time.Sleep(time.Duration(50+i*i*2000) * time.Millisecond)
				w.do(Op{code: opSync, path: "/"})
			}
		}(i)
	}
	c := newClient("setup", 0, 40*time.Second, addrs)
	c.loggedIn = true
	go c.run()
	paths := strings.Fields("/h /h/u /h/u/a /h/u/b /h/u/c /h/v /h/v/a /h/v/b /h/v/c /h/f /h/d /h/d/d0 /h/d/d1 /h/d/d2 /h/d/d3 /h/r /h/k /h/t /h/q /h/l /h/o /h/s /h/m /h/w /h/storm")
	for i := 0; i < 8; i++ {
		paths = append(paths, fmt.Sprintf("/h/q/q%d", i))
	}
	for i := 0; i < 100; i++ {
		paths = append(paths, fmt.Sprintf("/h/d/d%d/g%d", i%4, i/4))
	}
	for i := 0; i < *keys; i++ {
		paths = append(paths, fmt.Sprintf("/h/k/k%d", i))
	}
	for i := 0; i < *hoard; i++ {
		paths = append(paths, hoarded(i))
	}
	for i, p := range paths {
		if ch := c.submit(Op{code: opCreate, path: p}); i%500 == 0 || i == len(paths)-1 {
			<-ch
		}
	}
	var wg sync.WaitGroup
	no := 0
	for _, part := range strings.Split(*roles, ",") {
		role, count, _ := strings.Cut(part, "=")
		for n, _ := strconv.Atoi(count); n > 0; n-- {
			no++
			wg.Add(1)
			go func(no int) {
				defer wg.Done()
				for pause(500); !stopping.Load(); {
					t, _ := strconv.Atoi(pick(strings.Split(*timeouts, ",")...))
					live(newClient(role, no, time.Duration(t)*time.Second, addrs))
				}
			}(no)
		}
	}
	fmt.Println("running")
	<-term
	stopping.Store(true)
	done := make(chan bool)
	go func() {
		wg.Wait()
		for todo := []string{"/h"}; len(todo) > 0; { // The last word on every node.
			n := int(math.Min(500, float64(len(todo))))
			var lists []chan Res
			for _, p := range todo[:n] {
				c.submit(Op{code: opGet, path: p})
				lists = append(lists, c.submit(Op{code: opChildren2, path: p}))
			}
			for i, ch := range lists {
				for _, name := range (<-ch).list {
					todo = append(todo, todo[i]+"/"+name)
				}
			}
			todo = todo[n:]
		}
		for _, addr := range addrs {
			mntr(addr)
		}
		for _, w := range witnesses {
			w.insist(Op{code: opSync, path: "/"})
		}
		done <- true
	}()
	select {
	case <-done:
	case <-time.After(70 * time.Second):
		record('N', 0, []byte("0 stuck"))
	}
}
