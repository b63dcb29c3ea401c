// The workload, and a tap that records other programs' frames.
package main

import (
	"bufio"
	"flag"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand"
	"net"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

var (
	connect  = flag.String("connect", "", "servers, with commas between")
	roles    = flag.String("roles", "mixer=90,watcher=40,locker=30,storm=40,mortal=20,idle=20,hoarder=2,racer=10,bulk=1,keeper=10,stepper=30,warden=2,herd=60,flipper=3", "sessions of each role")
	timeouts = flag.String("timeouts", "6,10,18,30", "session timeouts to draw from, in seconds")
	think    = flag.Float64("think", 200, "mean pause between a session's bursts, in ms")
	depth    = flag.Int("depth", 40, "longest pipeline")
	breaks   = flag.Float64("breaks", 15, "mean seconds between a restless session's own broken connections; 0 for none")
	keys     = flag.Int("keys", 300, "keys for sets, drawn unevenly")
	big      = flag.Int("big", 0, "one value in 50 has up to so many bytes")
	hoard    = flag.Int("hoard", 3000, "watches of a hoarder")
	alone    = flag.Bool("alone", true, "nobody else writes, so mntr's counts are checked")
	oldKeys  = flag.Bool("old-passwords", false, "a quarter of the resumptions show an earlier password")
	keeper   = flag.Bool("keeper", true, "use Keeper's requests and pages")
	acls     = flag.Bool("acls", true, "some nodes are created with rights left out; check: allow for that")
	quotas   = flag.Bool("quotas", true, "write under hard quotas")
	late     = flag.Int("late", 5, "every so-manieth session lists its watches as Go does; 0 for none")
	longest  = flag.Int("longest", 60, "seconds for which a listener or a sleeper makes no request, at most")
	stopping atomic.Bool
	addrs    []string
)

func main() {
	rand.Seed(time.Now().UnixNano())
	if len(os.Args) < 3 {
		fmt.Println("history record|tap|check|show FILE [options]; -h lists them")
		os.Exit(2)
	}
	flag.CommandLine.Parse(os.Args[3:])
	addrs = strings.Split(*connect, ",")
	if os.Args[1] == "check" || os.Args[1] == "show" {
		check(os.Args[2], os.Args[1] == "show")
	}
	term := make(chan os.Signal, 2)
	signal.Notify(term, syscall.SIGTERM, syscall.SIGINT)
	openLog(os.Args[2])
	if os.Args[1] == "tap" {
		tap()
		<-term
	} else {
		load(term)
	}
	endLog()
}

// Each server is offered again, 1000 ports higher.
func tap() {
	for _, addr := range addrs {
		addr := addr
		host, port, _ := net.SplitHostPort(addr)
		p, _ := strconv.Atoi(port)
		ln, err := net.Listen("tcp", fmt.Sprintf("%s:%d", host, p+1000))
		if err != nil {
			panic(err)
		}
		go func() {
			for {
				if down, err := ln.Accept(); err == nil {
					go relay(down.(*net.TCPConn), addr)
				}
			}
		}()
	}
}
func relay(down *net.TCPConn, addr string) {
	id := newConn(addr + " tapped 0 false")
	defer down.Close()
	up, err := net.Dial("tcp", addr)
	if err != nil {
		record('C', id, []byte(err.Error()))
		down.SetLinger(0)
		return
	}
	defer up.Close()
	record('O', id, nil)
	ended := make(chan string, 2)
	pump := func(kind byte, from, to net.Conn, who string) {
		for in := bufio.NewReader(from); ; {
			b, err := readFrame(in)
			if err != nil {
				ended <- who + " " + err.Error()
				return
			}
			record(kind, id, b)
			to.Write(append(W{}.I(len(b)), b...))
		}
	}
	go pump('S', down, up, "client")
	go pump('R', up, down, "server")
	record('C', id, []byte(<-ended))
}

func uneven(n int) int { return int(math.Pow(float64(n+1), rand.Float64())) - 1 }
func pause(ms float64) { nap(time.Duration(math.Min(rand.ExpFloat64(), 5) * ms * 1e6)) }
func nap(d time.Duration) {
	for ; d > 0 && !stopping.Load(); d -= time.Second {
		time.Sleep(time.Duration(math.Min(float64(d), 1e9)))
	}
}
func pick(s ...string) string  { return s[rand.Intn(len(s))] }
func key() string              { return fmt.Sprintf("/h/k/k%d", uneven(*keys)) }
func hoarded(i int) string     { return fmt.Sprintf("/h/w/%060d", i) }
func (c *Client) own() string  { return fmt.Sprintf("/h/o/o%d", c.no) }
func (c *Client) active() bool { return !stopping.Load() && !c.isOver() }
func (c *Client) value() string {
	c.seq++
	s := fmt.Sprintf("%016x.%07d", c.sid, c.seq)
	if *big > 0 && rand.Intn(50) == 0 {
		n := []int{uneven(*big), rand.Intn(*big), 16382 + rand.Intn(5)}[rand.Intn(3)]
		s = strings.Repeat(s, 2+n/len(s))[:24+n-int(math.Min(24, float64(n)))]
	}
	return s
}

// A name tells its node's kind: e is ephemeral, c a container, t has a TTL.
func treePath() string {
	p := fmt.Sprintf("/h/t/p%d", uneven(12))
	for d := rand.Intn(3); d > 0; d-- {
		p += "/" + pick("p0", "p0", "p1", "c0", "c0", "e0", "e1", "t0")
	}
	return p
}
func (c *Client) create(p string) Op {
	o := Op{code: opCreate + (opCreate2-opCreate)*rand.Intn(2), path: p, data: c.value()}
	// A path always begins with the same ACL, since nothing tells lost creates apart.
	if h := int(crc32.ChecksumIEEE([]byte(p))); *acls && strings.HasPrefix(p, "/h/t/") && h%6 == 0 {
		o.denied, o.padding = []int{1, 1, 1, 2, 4, 1 + h/36%15}[h/6%6], 20*(h/1000%2)
	}
	if *keeper && rand.Intn(5) == 0 {
		o.code = opCreateIf
	}
	switch p[strings.LastIndex(p, "/")+1] {
	case 'e':
		o.arg = 1
	case 'c':
		o.code, o.arg = opContainer, 4
	case 't':
		o.code, o.arg, o.ttl = opTTL, 5, 2000
	}
	return o
}
func anyPath() string {
	switch n := rand.Intn(20); {
	case n < 8:
		return key()
	case n < 18:
		return treePath()
	}
	return pick("/h/t", "/h/l/c0", "/h/l/c3", "/h/q/q1", "/h/q/q2", "/h/m", "/h/r")
}

type mixer struct {
	*Client
	versions map[string]int
	stats    map[string]*Stat
	mine     []string
}

func (m *mixer) version(p string) int {
	if v, ok := m.versions[p]; ok && rand.Intn(3) == 0 {
		return v + rand.Intn(2)
	}
	return -1
}
func (m *mixer) write() Op {
	if n := rand.Intn(100); n < 12 && *keeper {
		return m.keepersWrite()
	} else if *quotas && (n > 90 || *rich && n > 65) {
		return m.limitedWrite()
	}
	switch n := rand.Intn(100); {
	case n < 30:
		p := key()
		return Op{code: opSet, path: p, data: m.value(), arg: m.version(p)}
	case n < 42:
		return Op{code: opSet, path: m.own(), data: m.value(), arg: -1}
	case n < 46:
		return Op{code: opSet, path: hoarded(rand.Intn(*hoard)), data: m.value(), arg: -1}
	case n < 55:
		p := treePath()
		return Op{code: opSet, path: p, data: m.value(), arg: m.version(p)}
	case n < 73:
		return m.create(treePath())
	case n < 88:
		p := treePath()
		return Op{code: opDelete, path: p, arg: m.version(p)}
	case len(m.mine) > 0:
		p := m.mine[0]
		m.mine = m.mine[1:]
		return Op{code: opDelete, path: p, arg: -1}
	}
	v := m.value()
	return Op{code: opCreate, path: fmt.Sprintf("/h/q/q%d/n%s-", uneven(8), v[:24]), data: v, arg: 3}
}
func (m *mixer) op(writes int) Op {
	if rand.Intn(100) < writes {
		if rand.Intn(5) > 0 {
			return m.write()
		}
		o := Op{code: opMulti}
		for n := 2 + uneven(5); n > 0; n-- {
			s := m.write()
			if p := key(); rand.Intn(8) == 0 {
				s = Op{code: opCheck, path: p, arg: m.version(p)}
			}
			o.steps = append(o.steps, s)
		}
		return o
	}
	watch := rand.Intn(3) == 0 || m.role == "watcher"
	if n := rand.Intn(100); n < 15 && *keeper {
		return m.keepersRead(watch)
	} else if *quotas && (n == 99 || *rich && n > 88 && n < 96) {
		return Op{code: opGet, path: pick("/zookeeper/quota/h/u/zookeeper_stats", "/zookeeper/quota/h/v/zookeeper_stats")}
	} else if n > 95 {
		return Op{code: opGetACL, path: anyPath()}
	}
	switch n := rand.Intn(100); {
	case n < 35:
		return Op{code: opGet, path: anyPath(), watch: watch}
	case n < 42:
		return Op{code: opGet, path: m.own(), watch: watch}
	case n < 62:
		return Op{code: opExists, path: anyPath(), watch: watch}
	case n < 80:
		return Op{code: opChildren + 4*rand.Intn(2), path: pick(treePath(), anyPath()), watch: watch}
	case n < 86:
		return Op{code: opMultiRead, steps: []Op{{code: opGet, path: key()}, {code: opChildren, path: treePath()}, {code: opGet, path: anyPath()}}}
	case n < 88:
		return Op{code: opEphemerals, path: pick("/h", "/h/t", "/h/q")}
	case n < 90:
		return Op{code: opCount, path: pick("/h/t", treePath())}
	case n < 91:
		return Op{code: opSync, path: "/h"}
	case n < 94 && m.role == "watcher" && !m.listsLate:
		return Op{code: opAddWatch, path: pick(anyPath(), treePath()), arg: rand.Intn(2)}
	}
	if m.listsLate {
		return Op{code: opGet, path: anyPath(), watch: true}
	}
	o := Op{code: opCheckWatch + uneven(3)%2, path: anyPath(), arg: 1 + rand.Intn(5)}
	m.mu.Lock()
	for k := range m.watches {
		if o.path = k.path; k.kind >= wPersistent {
			break
		}
	}
	m.mu.Unlock()
	return o
}
func (m *mixer) burst(writes int) {
	var ops []Op
	var replies []chan Res
	n, gap := 1+uneven(*depth)*(rand.Intn(3)/2), rand.Intn(3) == 0
	for n += rand.Intn(2); n > 0; n-- {
		ops = append(ops, m.op(writes))
		replies = append(replies, m.submit(ops[len(ops)-1]))
		if gap {
			pause(1)
		}
	}
	for i, ch := range replies {
		s := <-ch
		if s.stat != nil {
			m.versions[ops[i].path], m.stats[ops[i].path] = s.stat.version, s.stat
		}
		for _, t := range append(s.steps, s) {
			if strings.HasPrefix(t.path, "/h/q/") {
				m.mine = append(m.mine, t.path)
			}
		}
	}
}

func (c *Client) lock() {
	dir, mine := fmt.Sprintf("/h/l/c%d", uneven(12)), fmt.Sprintf("e%016x-", c.sid)
	s := c.do(Op{code: opCreate, path: dir + "/" + mine, data: c.value()[:24], arg: 3})
	if s.err == eNoNode {
		c.do(c.create(dir))
		return
	}
	for c.active() {
		me, before := "", ""
		list := c.insist(Op{code: opChildren, path: dir}).list
		for _, n := range list {
			if strings.HasPrefix(n, mine) {
				me = n
			}
		}
		if me == "" {
			return
		}
		for _, n := range list {
			if n[18:] < me[18:] && (before == "" || n[18:] > before[18:]) {
				before = n
			}
		}
		if before == "" {
			c.note("holds " + dir + "/" + me)
			pause(30)
			if rand.Intn(400) == 0 {
				c.die()
				return
			}
			c.note("releases")
			c.insist(Op{code: opDelete, path: dir + "/" + me, arg: -1})
			return
		}
		for waits := c.insist(Op{code: opGet, path: dir + "/" + before, watch: true}).err == 0; waits && c.active(); {
			select {
			case p := <-c.events:
				waits = p != dir+"/"+before
			case <-time.After(time.Second):
			}
		}
	}
}

// Sequential creates with one prefix, while others take, watch and delete the names that come next.
var nextNumber atomic.Int64

func (c *Client) race() {
	near := func() string { return fmt.Sprintf("/h/r/n%010d", nextNumber.Load()+int64(rand.Intn(60)-20)) }
	next := func() Op { return Op{code: opCreate2, path: "/h/r/n", data: c.value()[:24], arg: 2} }
	o := next()
	switch n := rand.Intn(200); {
	case n < 1:
		o = Op{code: opCreate, path: near(), data: c.value()[:24]}
	case n < 3:
		o = Op{code: opExists, path: near(), watch: true}
	case n < 4:
		o = Op{code: opSet, path: "/h/r", data: c.value()[:24], arg: -1}
	case n < 10:
		o = Op{code: opExists, path: "/h/r"}
	case n < 13:
		o = Op{code: opDelete, path: near(), arg: -1}
	case n < 16:
		o = Op{code: opMulti, steps: []Op{o, next(), {code: opCheck, path: pick("/h/r", "/h/none"), arg: -1}}}
	}
	s := c.do(o)
	if s.err == eExists && o.arg == 2 {
		c.do(Op{code: opCreate, path: "/h/r/x", data: c.value()[:24], arg: 2}) // moves the counter on
	}
	for _, t := range append(s.steps, s) {
		if n, err := strconv.ParseInt(strings.TrimPrefix(t.path, "/h/r/n"), 10, 64); err == nil {
			if t.stat != nil {
				nextNumber.Store(n)
			}
			c.submit(Op{code: opDelete, path: t.path, arg: -1})
		}
	}
}
func (c *Client) die() {
	c.note("dies")
	c.end()
	c.sever(0, rand.Intn(2) == 0, "died")
}

func live(c *Client) {
	c.dropsWatches = c.role == "mixer" && c.no%10 == 1
	restless := *breaks > 0 && (c.no%2 == 0 || c.role == "cache") && c.role != "idle" && c.role != "storm" && c.role != "warden" && c.role != "keeper" && c.role != "dozer" && c.role != "mute" && c.role != "listener" && c.role != "sleeper"
	c.listsLate = *late > 0 && c.no%*late == 0 && !c.dropsWatches && c.role != "hoarder" && c.role != "cache" && c.role != "keeper" && c.role != "chaser"
	c.loggedIn = !c.listsLate && c.no%3 == 0
	c.hasty = restless && (c.no%4 == 0 || c.role == "cache")
	go c.run()
	if c.role == "keeper" {
		c.do(Op{code: opGet, path: "/keeper/feature_flags"})
	}
	c.insist(Op{code: opSync, path: "/"})
	if c.role != "herd" && c.role != "mute" || c.no%2 == 0 {
		c.insist(Op{code: opCreate, path: fmt.Sprintf("/h/s/e%016x", c.sid), arg: 1})
	}
	if restless {
		go func() {
			for pause(*breaks * 1000); c.active(); pause(*breaks * 1000 / math.Pow(200, float64(rand.Intn(2)))) {
				c.sever(time.Duration(rand.Intn(2)*uneven(1000))*time.Millisecond, rand.Intn(4) == 0, "broken")
			}
		}()
	}
	m := &mixer{Client: c, versions: map[string]int{}, stats: map[string]*Stat{}}
	if c.role == "mixer" || c.role == "watcher" || c.role == "mortal" || c.role == "keeper" || c.role == "stepper" || c.role == "follower" || c.role == "flood" {
		c.insist(Op{code: opCreate, path: c.own()})
	}
	for round := 0; c.active(); round++ {
		switch c.role {
		case "mixer", "keeper":
			m.burst(60)
			pause(*think)
		case "watcher":
			m.burst(5)
			pause(*think * math.Pow(10, float64(c.no/4%3)))
		case "locker":
			c.lock()
			pause(*think)
		case "storm":
			v := c.value()[:24]
			if s := c.do(Op{code: opCreate, path: "/h/storm/n" + v + "-", data: v, arg: 2}); s.err == 0 && round%2 == 0 {
				c.submit(Op{code: opDelete, path: s.path, arg: -1})
			}
			pause(*think / 2)
		case "warden": // Takes rights away for a moment, with writes in the same pipeline. Its server must not fail.
			p := pick(key(), key(), treePath(), treePath(), "/h/r", "/h/storm", "/h/q/q0", "/h/m")
			for _, denied := range []int{1 + rand.Intn(15), 0} {
				c.submit(Op{code: opSetACL, path: p, denied: denied, padding: 20 * rand.Intn(2) * denied / int(max(1, int64(denied))), arg: -1})
				c.submit(Op{code: opSet, path: p, data: c.value(), arg: -1})
				c.insist(Op{code: opGetACL, path: p})
			}
			pause(*think)
		case "racer":
			c.race()
			pause(*think / 10)
		case "bulk":
			o := Op{code: opMulti}
			for n := 100 + uneven(400); n > 0; n-- {
				o.steps = append(o.steps, Op{code: opSet, path: pick(key(), hoarded(rand.Intn(*hoard)), hoarded(rand.Intn(*hoard))), data: c.value()[:24], arg: -1})
			}
			c.do(o)
			pause(*think * 10)
		case "hoarder":
			var last chan Res
			for i := 0; i < *hoard && round == 0; i++ {
				if last = c.submit(Op{code: opGet, path: hoarded(i), watch: true}); i%500 == 0 {
					<-last
				}
			}
			select {
			case p := <-c.events:
				c.do(Op{code: opGet, path: p, watch: true})
			case <-time.After(time.Second):
			}
		case "mortal":
			for n := uneven(60); n > 0; n-- {
				c.submit(c.create(fmt.Sprintf("/h/m/e%s", c.value()[:24])))
			}
			for n := rand.Intn(30); n > 0 && c.active(); n-- {
				m.burst(70)
				pause(*think)
			}
			if c.submit(m.op(100)); rand.Intn(3) == 0 {
				c.die()
				nap(c.timeout)
			} else {
				c.note("closes")
				c.insist(Op{code: opClose})
			}
		default:
			m.moreRoles(round)
		}
	}
	if !c.isOver() {
		c.insist(Op{code: opSync, path: "/"})
	}
}
