// A client that keeps ZooKeeper's Java client's rules for pings, timeouts, addresses and lists of watches.
package main

import (
	"bufio"
	"fmt"
	"math/rand"
	"net"
	"sort"
	"sync"
	"sync/atomic"
	"time"
)

type call struct {
	op   Op
	done chan Res
}
type link struct {
	id      int
	c       *net.TCPConn
	out     chan []byte
	pending []*call
	deaf    atomic.Bool
	why     atomic.Value
	leave   atomic.Bool // the socket stays open and unread, as behind a dead network
}
type watchKey struct {
	kind int
	path string
}
type Client struct {
	stalls       atomic.Int64 // it reads nothing until then
	role         string
	no, xid, seq int
	timeout      time.Duration
	addrs        []string
	sid, zxid    int64
	password     string
	earlier      []string // its passwords so far
	dropsWatches bool     // as kazoo
	hasty        bool     // reconnects without Java's pause, and abandons some handshakes
	loggedIn     bool     // has every right
	listsLate    bool     // as Go: the short handshake, and calls may go ahead of its list
	wakes        atomic.Int64
	mu           sync.Mutex
	cond         *sync.Cond
	link         *link
	over         bool
	watches      map[watchKey]bool
	events       chan string
}

func newClient(role string, no int, timeout time.Duration, addrs []string) *Client {
	c := &Client{role: role, no: no, timeout: timeout, addrs: append([]string{}, addrs...), watches: map[watchKey]bool{},
		events: make(chan string, 4096), password: string(make([]byte, 16))}
	rand.Shuffle(len(c.addrs), func(i, j int) { c.addrs[i], c.addrs[j] = c.addrs[j], c.addrs[i] })
	c.cond = sync.NewCond(&c.mu)
	return c
}

func (c *Client) isOver() bool { c.mu.Lock(); defer c.mu.Unlock(); return c.over }
func (c *Client) end()         { c.mu.Lock(); c.over = true; c.cond.Broadcast(); c.mu.Unlock() }

func (c *Client) run() {
	for i, failed := 0, 0; !c.isOver(); i++ {
		if i > 0 && c.hasty {
			time.Sleep(time.Duration(rand.Intn(1+20*failed)) * time.Millisecond)
		} else if i > 0 {
			time.Sleep(time.Duration(rand.Intn(1000)) * time.Millisecond)
			if failed > 0 && failed%len(c.addrs) == 0 {
				time.Sleep(time.Second)
			}
		}
		time.Sleep(time.Duration(c.wakes.Load() - now()))
		if failed++; c.connect(c.addrs[i%len(c.addrs)]) {
			if failed = 0; c.role == "keeper" && !c.isOver() { // ClickHouse never resumes.
				c.note("dies")
				c.end()
			}
		}
	}
}

func (c *Client) connect(addr string) bool {
	id := newConn(fmt.Sprintf("%s %s %d %v %v %v", addr, c.role, c.no, c.dropsWatches, c.loggedIn, c.listsLate))
	patience := c.timeout / time.Duration(len(c.addrs))
	deadline := time.Now().Add(patience)
	nc, err := net.DialTimeout("tcp", addr, patience)
	if err != nil {
		record('C', id, []byte(err.Error()))
		return false
	}
	record('O', id, nil)
	l := &link{id: id, c: nc.(*net.TCPConn), out: make(chan []byte, 1<<12)}
	shown := c.password
	if *oldKeys && len(c.earlier) > 1 && c.role != "witness" && rand.Intn(4) == 0 {
		shown = pick(c.earlier[:len(c.earlier)-1]...)
		c.note("old password")
	}
	hello := W{}.I(0).L(c.zxid).I(int(c.timeout.Milliseconds())).L(c.sid).S(shown)
	if !c.listsLate {
		hello = hello.B(c.role == "keeper")
	}
	record('S', id, hello)
	nc.Write(append(W{}.I(len(hello)), hello...))
	abandons := c.hasty && c.sid != 0 && rand.Intn(8) == 0
	if abandons {
		deadline = time.Now().Add(time.Duration(rand.Intn(3000)) * time.Microsecond)
	}
	nc.SetReadDeadline(deadline)
	in := bufio.NewReaderSize(nc, 16<<10)
	b, err := readFrame(in)
	if err != nil {
		if abandons {
			err = fmt.Errorf("abandoned")
		}
		record('C', id, []byte(err.Error()))
		nc.Close()
		return false
	}
	record('R', id, b)
	r := &R{b}
	r.I()
	millis, sid, password := r.I(), r.L(), r.S()
	if millis <= 0 {
		record('C', id, []byte("expired"))
		nc.Close()
		c.end()
		return false
	}
	c.mu.Lock()
	c.sid, c.password, c.earlier = sid, password, append(c.earlier, password)
	if c.dropsWatches {
		c.watches = map[watchKey]bool{}
	}
	if c.loggedIn {
		l.out <- W{}.I(-4).I(opAuth).I(0).S("digest").S(login)
	}
	c.listWatches(l)
	c.link = l
	c.cond.Broadcast()
	c.mu.Unlock()
	go c.send(l)
	for err == nil {
		time.Sleep(time.Duration(c.stalls.Load() - now()))
		nc.SetReadDeadline(time.Now().Add(c.timeout * 2 / 3))
		if l.why.Load() != nil {
			break
		}
		if b, err = readFrame(in); err == nil && !l.deaf.Load() {
			record('R', id, b)
			c.take(l, b)
		}
	}
	why, _ := l.why.Load().(string)
	if why == "" {
		why = err.Error()
	}
	if l.deaf.Load() {
		why += " (deaf)"
		l.c.SetLinger(0)
	}
	c.mu.Lock()
	c.link = nil
	close(l.out)
	for _, p := range l.pending {
		p.done <- Res{err: eLoss}
	}
	c.mu.Unlock()
	record('C', id, []byte(why))
	if l.leave.Load() {
		time.AfterFunc(2*c.timeout, func() { l.c.SetLinger(0); nc.Close() })
	} else {
		nc.Close()
	}
	return true
}

// Cuts the list at 128 kB, and sends the last piece first, as Java does.
func (c *Client) listWatches(l *link) {
	var keys []watchKey
	for k := range c.watches {
		keys = append(keys, k)
	}
	sort.Slice(keys, func(i, j int) bool { return keys[i].kind < keys[j].kind })
	var pieces [][]byte
	for len(keys) > 0 {
		var lists [5][]string
		for n := 0; n < 128<<10 && len(keys) > 0; keys = keys[1:] {
			lists[keys[0].kind] = append(lists[keys[0].kind], keys[0].path)
			n += len(keys[0].path)
		}
		code, kinds := opSetWatches, 3
		if len(lists[wPersistent])+len(lists[wRecursive]) > 0 {
			code, kinds = opSetWatches2, 5
		}
		w := W{}.I(-8).I(code).L(c.zxid)
		for _, list := range lists[:kinds] {
			w = w.I(len(list))
			for _, p := range list {
				w = w.S(p)
			}
		}
		pieces = append(pieces, w)
	}
	if c.listsLate && len(pieces) == 1 {
		time.AfterFunc(time.Duration(rand.Intn(2)*uneven(30000))*time.Microsecond, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			if c.link == l {
				c.xid++
				be.PutUint32(pieces[0], uint32(c.xid))
				l.out <- pieces[0]
				l.pending = append(l.pending, &call{Op{code: opSetWatches}, make(chan Res, 1)})
			}
		})
		return
	}
	for i := len(pieces) - 1; i >= 0; i-- {
		l.out <- pieces[i]
		l.pending = append(l.pending, &call{Op{code: opSetWatches}, make(chan Res, 1)})
	}
}

func (c *Client) send(l *link) {
	w := bufio.NewWriterSize(l.c, 8<<10)
	idle := c.timeout / 3
	if idle > 10*time.Second {
		idle = 10 * time.Second
	}
	timer := time.NewTimer(idle)
	for {
		var b []byte
		select {
		case b = <-l.out:
			if b == nil {
				return
			}
			if !c.listsLate { // Go pings on a ticker.
				if !timer.Stop() {
					<-timer.C
				}
				timer.Reset(idle)
			}
		case <-timer.C:
			b = W{}.I(-2).I(opPing)
			if timer.Reset(idle); now() < c.wakes.Load() {
				continue
			}
		}
		record('S', l.id, b)
		w.Write(W{}.I(len(b)))
		if w.Write(b); len(l.out) == 0 {
			w.Flush()
		}
	}
}

// The watches that a client forgets at an event, or at the reply to a removal.
func firedBy(event int) []int {
	return [][]int{nil, {wData, wExist}, {wData, wExist, wChild}, {wData, wExist}, {wChild}}[event]
}
func namedBy(arg int) []int {
	return [][]int{nil, {wChild}, {wData, wExist}, {0, 1, 2, 3, 4}, {wPersistent}, {wRecursive}}[arg]
}
func setBy(o *Op, err int) int {
	switch {
	case o.code == opAddWatch && err == 0:
		return wPersistent + o.arg
	case !o.watch:
	case o.code == opExists && err == eNoNode:
		return wExist
	case err == 0 && (o.code == opExists || o.code == opGet):
		return wData
	case err == 0:
		return wChild
	}
	return -1
}

func (c *Client) take(l *link, b []byte) {
	r := &R{b}
	xid, zxid, err := r.I(), r.L(), r.I()
	c.mu.Lock()
	defer c.mu.Unlock()
	if xid == -1 {
		kind, _, path := r.I(), r.I(), r.S()
		for _, k := range firedBy(kind) {
			delete(c.watches, watchKey{k, path})
		}
		select {
		case c.events <- path:
		default:
		}
	} else if xid != -2 && xid != -4 && len(l.pending) > 0 {
		p := l.pending[0]
		l.pending = l.pending[1:]
		if zxid > 0 {
			c.zxid = zxid
		}
		if k := setBy(&p.op, err); k >= 0 {
			c.watches[watchKey{k, p.op.path}] = true
		} else if p.op.code == opRemoveWatch && err == 0 {
			for _, k := range namedBy(p.op.arg) {
				delete(c.watches, watchKey{k, p.op.path})
			}
		}
		c.over = c.over || p.op.code == opClose
		p.done <- decodeRes(p.op.code, err, r)
	}
}

func (c *Client) submit(o Op) chan Res {
	p := &call{o, make(chan Res, 1)}
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.link == nil && !c.over {
		c.cond.Wait()
	}
	if c.over {
		p.done <- Res{err: eLoss}
		return p.done
	}
	c.xid++
	c.link.pending = append(c.link.pending, p)
	c.link.out <- o.encode(W{}.I(c.xid).I(o.code))
	return p.done
}
func (c *Client) do(o Op) Res { return <-c.submit(o) }
func (c *Client) insist(o Op) (s Res) {
	for s = c.do(o); (s.err == eLoss || s.err == -7) && !c.isOver(); s = c.do(o) {
	}
	return
}
func (c *Client) note(s string) { record('N', 0, []byte(fmt.Sprintf("%d %s", c.sid, s))) }

// Breaks the connection. For so long before, what the server sends is lost.
func (c *Client) sever(deaf time.Duration, leave bool, why string) {
	c.mu.Lock()
	l := c.link
	c.mu.Unlock()
	if l != nil {
		l.deaf.Store(deaf > 0)
		nap(deaf)
		l.leave.Store(leave)
		l.why.Store(why)
		l.c.SetReadDeadline(time.Now())
	}
}
