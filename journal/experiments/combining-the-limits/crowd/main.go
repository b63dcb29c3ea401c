// Groups of sessions under an open load. It reads commands, one a line, and answers each with DONE.
//
//	open GROUP n=COUNT t=SECONDS servers=A,B [watches=N] [ephemerals=N] [window=N] [watch=DIRECTORY] [listen=PATH] [tls=1] [bytes=N] ...
//	rate GROUP r=JOBS [mix=fleet|set|get|hot|hotmulti|lock|sequence|large|getlarge|audit]
//	die GROUP       its sessions say and read no more, and leave their sockets open
//	census GROUP    after 'clock', prints until when its ephemerals were there
//	sever GROUP     breaks their connections
//	tree n=KEYS     makes the znodes that the jobs use
//
// Each second it prints a SEC line for each group. A lost session prints its story.
package main

import (
	"bufio"
	"flag"
	"fmt"
	"math"
	"math/rand"
	"net"
	"os"
	"runtime/debug"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var (
	origin  = flag.Float64("origin", 0, "the Unix time from which all times count")
	verbose = flag.Bool("v", false, "print each lost connection")
	groups  sync.Map
	keys    = 20000
	value   = strings.Repeat("v", 150)
	printed sync.Mutex
	kept    []*net.TCPConn
)

func since(t time.Time) float64 {
	if t.IsZero() {
		return -1
	}
	return float64(t.UnixNano())/1e9 - *origin
}
func say(format string, a ...any) { printed.Lock(); fmt.Printf(format+"\n", a...); printed.Unlock() }
func keepOpen(c *net.TCPConn)     { printed.Lock(); kept = append(kept, c); printed.Unlock() }
func uneven(n int) int            { return int(math.Pow(float64(n+1), rand.Float64())) - 1 }
func key(i int) string            { return "/k/" + strconv.Itoa(i%100) + "/" + strconv.Itoa(i) }

type options map[string]string

func (o options) n(name string, usual int) int {
	if v, err := strconv.Atoi(o[name]); err == nil {
		return v
	}
	return usual
}

type group struct {
	name                    string
	options                 options
	timeout                 time.Duration
	sessions                []*session
	connected, events, rate atomic.Int64
	mix                     atomic.Value
	mu                      sync.Mutex
	counts                  map[string]int
	waits                   []float32
	codes                   map[int]int
}

func (g *group) add(what string, n int) { g.mu.Lock(); g.counts[what] += n; g.mu.Unlock() }

// With hosts=N, the sessions come from so many addresses of the loopback.
func (g *group) source(no int) net.Addr {
	if hosts := g.options.n("hosts", 0); hosts > 0 {
		return &net.TCPAddr{IP: net.IPv4(127, 1, byte(no%hosts/250), byte(1+no%hosts%250))}
	}
	return nil
}

// A watch that has fired is set again, as a cache would.
func (g *group) onEvent(s *session, kind int, path string, fired []int, zxid int64) {
	for _, k := range fired {
		if k == onChildren {
			s.insist(read(opChildren, path, k), func(int, []byte) { g.add("lists", 1) })
		} else if kind != 2 && auditNo(path) < 0 {
			s.insist(read(opGet, path, onData), func(int, []byte) {})
		}
	}
	if len(fired) == 0 && g.options["fetch"] != "" {
		s.insist(read(opGet, path, noWatch), func(int, []byte) {})
	}
	if micros := g.options.n("slow", 0); micros > 0 {
		time.Sleep(time.Duration(micros) * time.Microsecond)
	}
}

func each(n, width int, f func(int)) {
	var wg sync.WaitGroup
	var next atomic.Int64
	for w := 0; w < width; w++ {
		wg.Add(1)
		go func() {
			defer wg.Done()
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				f(i)
			}
		}()
	}
	wg.Wait()
}

func newGroup(name string, o options) *group {
	g := &group{name: name, options: o, timeout: time.Duration(o.n("t", 18)) * time.Second, counts: map[string]int{}, codes: map[int]int{}}
	g.sessions = make([]*session, o.n("n", 1))
	g.mix.Store("fleet")
	return g
}

func (g *group) open(no int) *session {
	servers := strings.Split(g.options["servers"], ",")
	rand.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	for i, server := range servers {
		if server == g.options["first"] {
			servers[0], servers[i] = servers[i], servers[0]
		}
	}
	s := &session{g: g, no: no, servers: servers, password: string(make([]byte, 16)), watches: map[watch]bool{}, listens: g.options["listen"] != ""}
	go s.run()
	return s
}

func (g *group) setUp(s *session) {
	o, rs := g.options, []request{read(opExists, "/", noWatch)}
	dirs := o.n("dirs", 100)
	for e := 0; e < o.n("ephemerals", 1); e++ {
		rs = append(rs, create(fmt.Sprintf("/e/%s/%d/%d-%d", g.name, (s.no+e*7)%dirs, s.no, e), "host:port", 1))
	}
	for w := 0; w < o.n("watches", 0); w++ {
		rs = append(rs, read(opGet, key(200+rand.Intn(keys-200)), onData))
	}
	for w := 0; w < o.n("dirwatches", 0); w++ {
		rs = append(rs, read(opChildren, fmt.Sprintf("/e/%s/%d", o["of"], rand.Intn(o.n("ofdirs", 100))), onChildren))
	}
	if o["watch"] != "" {
		rs = append(rs, read(opChildren, o["watch"], onChildren))
	}
	if o["watchdata"] != "" {
		rs = append(rs, read(opGet, o["watchdata"], onData))
	}
	if o["listen"] != "" {
		rs = append(rs, addWatch(o["listen"], onTree))
	}
	g.add("refused", s.all(rs...))
}

func (g *group) job(s *session) {
	began := time.Now()
	end := func(err int, _ []byte) {
		s.mu.Lock()
		s.jobs--
		s.mu.Unlock()
		g.mu.Lock()
		if err == 0 {
			g.counts["done"]++
			g.waits = append(g.waits, float32(time.Since(began).Seconds()))
		} else if err == errLoss {
			g.counts["lost"]++
		} else {
			g.counts["refused"]++
			g.codes[err]++
		}
		g.mu.Unlock()
	}
	lock := func(dir string) {
		s.ask(create(fmt.Sprintf("%s/_c_%08x-lock-", dir, rand.Uint32()), "", 3), func(err int, b []byte) {
			if err != 0 {
				end(err, nil)
				return
			}
			own := textAt(b, 0)
			s.insist(read(opChildren, dir, noWatch), func(int, []byte) { s.insist(remove(own), end) })
		})
	}
	switch mix, n := g.mix.Load().(string), rand.Intn(100); {
	case mix == "get", mix == "fleet" && n < 35:
		s.ask(read(opGet, key(rand.Intn(keys)), noWatch), end)
	case mix == "audit":
		s.auditJob(n < g.options.n("writes", 30), end)
	case mix == "getlarge":
		s.ask(read(opGet, key(200+rand.Intn(200)), noWatch), end)
	case mix == "hot":
		s.ask(set(key(0), value), end)
	case mix == "hotmulti":
		s.ask(multi(set(key(uneven(50)), value), set(key(uneven(50)), value), set(key(uneven(keys)), value)), end)
	case mix == "large":
		s.ask(set(key(200+rand.Intn(200)), large(g.options.n("bytes", 100000))), end)
	case mix == "lock":
		lock("/l/0")
	case mix == "sequence":
		s.ask(create("/q/item-", value, 2), end)
	case mix == "own":
		s.ask(set(fmt.Sprintf("/e/%s/%d/%d-0", g.name, s.no%g.options.n("dirs", 100), s.no), value), end)
	case mix == "set" || n < 65:
		s.ask(set(key(rand.Intn(keys)), value), end)
	case n < 85:
		s.ask(set(key(uneven(keys)), value), end)
	case n < 92:
		s.ask(multi(set(key(uneven(keys)), value), set(key(rand.Intn(keys)), value)), end)
	default:
		lock("/l/" + strconv.Itoa(rand.Intn(2000)))
	}
}

var noise = func() string { b := make([]byte, 1100000); rand.Read(b); return string(b) }()

func large(bytes int) string { at := rand.Intn(100000); return noise[at : at+bytes] }

// A session with a full window skips its turn.
func (g *group) drive() {
	window := g.options.n("window", 1000)
	for last, due := time.Now(), 0.0; ; time.Sleep(2 * time.Millisecond) {
		now := time.Now()
		due += math.Min(now.Sub(last).Seconds(), 0.2) * float64(g.rate.Load())
		offered := 0
		for last = now; due >= 1; due-- {
			s := g.sessions[rand.Intn(len(g.sessions))]
			s.mu.Lock()
			free := s.jobs < window && !s.over && !s.dead
			if free {
				s.jobs++
			}
			s.mu.Unlock()
			if free {
				offered++
				g.job(s)
			}
		}
		g.add("offered", offered)
	}
}

func report() {
	for range time.Tick(time.Second) {
		groups.Range(func(_, v any) bool {
			g := v.(*group)
			g.mu.Lock()
			w, line := append(g.waits, 0), ""
			for _, name := range []string{"offered", "done", "lost", "refused", "lists", "late", "left", "hungup", "unwelcomed", "expired", "gaveup", "wrong"} {
				line += fmt.Sprintf(" %s %d", name, g.counts[name])
			}
			g.waits, g.counts = nil, map[string]int{}
			g.mu.Unlock()
			sort.Slice(w, func(i, j int) bool { return w[i] < w[j] })
			say("SEC %s %.2f%s events %d connected %d p50 %.0f max %.0f", g.name, since(time.Now()), line, g.events.Swap(0), g.connected.Load(), 1000*w[len(w)/2], 1000*w[len(w)-1])
			return true
		})
	}
}

func makeAll(o options, paths func(add func(string))) {
	s := newGroup("maker", options{"servers": o["servers"], "t": "40"}).open(0)
	var rs []request
	paths(func(path string) {
		if rs = append(rs, create(path, o["data"], 0)); len(rs) == 2000 {
			s.all(rs...)
			rs = nil
		}
	})
	s.all(append(rs, request{op: opClose, watch: noWatch})...)
}

// A zxid that a read was answered with, and when that read was sent. Whatever has a later zxid happened later.
type mark struct {
	zxid int64
	sent float64
}

var marks []mark

func keepTime(o options) {
	for i := 0; i < 20; i++ {
		go func() {
			for s := newGroup("clock", options{"servers": o["servers"], "t": "40"}).open(0); !s.over; time.Sleep(time.Duration(rand.Intn(400)) * time.Millisecond) {
				sent := since(time.Now())
				s.all(read(opExists, "/", noWatch))
				printed.Lock()
				marks = append(marks, mark{s.zxid, sent})
				printed.Unlock()
			}
		}()
	}
}

// Prints how many of a group's ephemerals are left, and a time at which the last one that has gone was still there.
func census(name string, o options) {
	s := newGroup("census", options{"servers": o["servers"], "t": "40"}).open(0)
	dirs, left, last, seen := o.n("dirs", 100), 0, int64(0), 0.0
	stats := make(chan []byte, dirs)
	for i := 0; i < dirs; i++ {
		s.insist(read(opExists, fmt.Sprintf("/e/%s/%d", name, i), noWatch), func(_ int, b []byte) { stats <- append([]byte{}, b...) })
	}
	for ; dirs > 0; dirs-- {
		b := <-stats
		if left += intAt(b, 56); int64(be.Uint64(b[60:])) > last {
			last = int64(be.Uint64(b[60:]))
		}
	}
	printed.Lock()
	for _, m := range marks {
		if m.zxid < last || left > 0 {
			seen = math.Max(seen, m.sent)
		}
	}
	printed.Unlock()
	say("LEFT %s %.2f %d", name, seen, left)
}

func obey(verb, name string, o options) {
	found, _ := groups.Load(name)
	g, _ := found.(*group)
	switch verb {
	case "tree":
		keys, o["data"] = o.n("n", keys), value
		if o["servers"] == "" {
			return
		}
		makeAll(o, func(add func(string)) {
			for _, top := range []string{"/k", "/l", "/e", "/q"} {
				add(top)
			}
			add("/a")
			for i := 0; i < audited; i++ {
				add("/a/" + strconv.Itoa(i))
			}
			for i := 0; i < 100; i++ {
				add("/k/" + strconv.Itoa(i))
			}
			for i := 0; i < 2000; i++ {
				add("/l/" + strconv.Itoa(i))
			}
			for i := 0; i < keys; i++ {
				add(key(i))
			}
		})
	case "fill":
		makeAll(o, func(add func(string)) {
			add(name)
			for i := 0; i < o.n("n", 0); i++ {
				add(fmt.Sprintf("%s/instance-%012d", name, i))
			}
		})
	case "open":
		g = newGroup(name, o)
		makeAll(o, func(add func(string)) {
			add("/e/" + name)
			for i := 0; i < o.n("dirs", 100); i++ {
				add(fmt.Sprintf("/e/%s/%d", name, i))
			}
		})
		groups.Store(name, g)
		each(len(g.sessions), o.n("width", 200), func(i int) { g.sessions[i] = g.open(i); g.setUp(g.sessions[i]) })
		go g.drive()
	case "rate":
		if o["mix"] != "" {
			g.mix.Store(o["mix"])
		}
		g.rate.Store(int64(o.n("r", 0)))
	case "die":
		for _, s := range g.sessions {
			s.dead = true
		}
		say("DIED %s %.2f", name, since(time.Now()))
	case "tally":
		tally(g)
	case "codes":
		g.mu.Lock()
		say("CODES %s 0 %v", name, g.codes)
		g.mu.Unlock()
	case "census":
		census(name, o)
	case "clock":
		keepTime(o)
	case "sever":
		for _, s := range g.sessions {
			if c := s.conn; c != nil {
				c.Close()
			}
		}
	case "where":
		at := map[string]int{}
		for _, s := range g.sessions {
			if s.conn != nil {
				at[s.at]++
			}
		}
		say("WHERE %s %v", name, at)
	case "stories":
		for _, s := range g.sessions[:o.n("n", 3)] {
			say("STORY %s %d | %s", name, s.no, strings.Join(s.story, " | "))
		}
	}
}

func main() {
	flag.Parse()
	debug.SetGCPercent(300)
	rand.Seed(time.Now().UnixNano())
	go report()
	for in := bufio.NewScanner(os.Stdin); in.Scan(); say("DONE") {
		words, o := strings.Fields(in.Text()), options{}
		for _, word := range words[1:] {
			if name, v, found := strings.Cut(word, "="); found {
				o[name] = v
			}
		}
		obey(words[0], words[1], o)
	}
}
