// Sessions with deep pipelines of reads, writes and multis on hot znodes and queues.
// A line on standard input prints the latencies since the last one. Its end starts the check.
package main

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand"
	"net"
	"os"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var (
	connect  = flag.String("connect", "", "servers; the last one is not among the others")
	count    = flag.Int("sessions", 60, "")
	depth    = flag.Int("depth", 300, "deepest pipeline")
	rate     = flag.Float64("rate", 4000, "calls a second on offer")
	even     = flag.Bool("even", false, "no bursts, and every session at one rate")
	spared   = flag.Bool("spare-last", false, "the last server gets no clients")
	hot      = flag.Int("hot", 200, "znodes, drawn unevenly")
	queues   = flag.Int("queues", 8, "")
	big      = flag.Int("big", 0, "one value in 100 has up to so many bytes")
	timeout  = flag.Duration("timeout", 30*time.Second, "")
	keys     = flag.String("tls", "", "a folder with tls.crt and tls.key")
	doctor   = flag.String("doctor", "", "spoils the record: stale, twice, gap, event, name")
	addrs    []string
	stopping atomic.Bool
	began    = time.Now()
	be       = binary.BigEndian
	root     = fmt.Sprint("/t", os.Getpid())
)

func now() int64       { return int64(time.Since(began)) }
func uneven(n int) int { return int(math.Pow(float64(n+1), rand.Float64())) - 1 }

type W []byte

func (w W) I(v int) W    { return be.AppendUint32(w, uint32(v)) }
func (w W) L(v int64) W  { return be.AppendUint64(w, uint64(v)) }
func (w W) S(s string) W { return append(w.I(len(s)), s...) }

type R struct{ b []byte }

func (r *R) take(n int) []byte { b := r.b[:n]; r.b = r.b[n:]; return b }
func (r *R) I() int            { return int(int32(be.Uint32(r.take(4)))) }
func (r *R) L() int64          { return int64(be.Uint64(r.take(8))) }
func (r *R) S() string         { return string(r.take(int(math.Max(0, float64(r.I()))))) }

const exists, get, set, list, multi, create = 3, 4, 5, 8, 14, 15

// Step is a request, or a part of a multi, with its reply.
type Step struct {
	code, arg, padding     int // arg is a version, flags, or 1 for a watch
	path, id, value        string
	names                  []string
	czxid, mzxid, pzxid    int64
	err, version, children int
	call                   *Call
}
type Call struct {
	steps           []*Step
	xid, conn       int
	sent, got, zxid int64 // got stays 0 if the connection was lost
	event           string
	session         *Session
	done            chan bool
}
type Session struct {
	no, xid, conns int
	id, zxid       int64
	password       string
	calls, frames  []*Call
	pending        []*Call
	watches        map[string]bool
	out            chan []byte
	mu             sync.Mutex
	room           *sync.Cond
	expired        bool
}

func (s *Step) encode(w W) W {
	data := s.id + strings.Repeat(" ", s.padding)
	switch w = w.S(s.path); s.code {
	case set:
		return w.S(data).I(s.arg)
	case create:
		return w.S(data).I(1).I(31).S("world").S("anyone").I(s.arg)
	}
	return append(w, byte(s.arg))
}
func (s *Step) decode(r *R) {
	if s.code == list {
		for n := r.I(); n > 0; n-- {
			s.names = append(s.names, r.S())
		}
		return
	} else if s.code == get || s.code == create {
		s.value = strings.Clone(strings.TrimRight(r.S(), " "))
	}
	s.czxid, s.mzxid, _, s.version, _, s.children, s.pzxid = r.L(), r.L(), r.take(16), r.I(), r.take(20), r.I(), r.L()
}

func readFrame(in io.Reader) (*R, error) {
	head := make([]byte, 4)
	if _, err := io.ReadFull(in, head); err != nil {
		return nil, err
	}
	b := make([]byte, be.Uint32(head))
	_, err := io.ReadFull(in, b)
	return &R{b}, err
}

func newSession(no int) *Session {
	s := &Session{no: no, password: string(make([]byte, 16)), watches: map[string]bool{}}
	s.room = sync.NewCond(&s.mu)
	go func() {
		for i := no; !s.expired; i++ {
			s.serve(i % len(addrs))
			time.Sleep(time.Duration(rand.Intn(300)) * time.Millisecond)
		}
	}()
	return s
}

var (
	statsMu sync.Mutex
	waits   [2][]int64 // of writes, at the other servers and at the last
	tally   = map[string]int{}
)

func note(what string) { statsMu.Lock(); tally[what]++; statsMu.Unlock() }

// One connection, by the Java client's rules.
func (s *Session) serve(server int) {
	c, err := net.Dial("tcp", addrs[server])
	if err != nil {
		return
	}
	defer c.Close()
	if *keys != "" {
		pair, _ := tls.LoadX509KeyPair(*keys+"/tls.crt", *keys+"/tls.key")
		c = tls.Client(c, &tls.Config{Certificates: []tls.Certificate{pair}, InsecureSkipVerify: true})
	}
	c.SetReadDeadline(time.Now().Add(*timeout / time.Duration(len(addrs))))
	c.Write(W{}.S(string(append(W{}.I(0).L(s.zxid).I(int(timeout.Milliseconds())).L(s.id).S(s.password), 0))))
	in := bufio.NewReader(c)
	r, err := readFrame(in)
	if err != nil {
		return
	}
	s.mu.Lock()
	if r.I(); r.I() <= 0 {
		s.expired = true
		s.room.Broadcast()
		s.mu.Unlock()
		return
	}
	s.id, s.password, s.out = r.L(), r.S(), make(chan []byte, 2**depth+2000)
	if s.conns++; len(s.watches) > 0 {
		w := W{}.I(-8).I(101).L(s.zxid).I(len(s.watches))
		for path := range s.watches {
			w = w.S(path)
		}
		s.out <- w.I(0).I(0)
	}
	go send(c, s.out)
	s.room.Broadcast()
	s.mu.Unlock()
	for err == nil {
		c.SetReadDeadline(time.Now().Add(*timeout * 2 / 3))
		if r, err = readFrame(in); err == nil {
			s.take(r, server)
		}
	}
	note(fmt.Sprintf("lost(server-%d:%s)", server+1, strings.TrimSpace(err.Error()[strings.LastIndex(err.Error(), ":")+1:])))
	s.mu.Lock()
	close(s.out)
	for _, call := range s.pending {
		close(call.done)
	}
	s.out, s.pending = nil, nil
	s.mu.Unlock()
}

// Some frames are cut in two.
func send(c net.Conn, out chan []byte) {
	for w := bufio.NewWriterSize(c, 1<<17); ; {
		var b []byte
		select {
		case b = <-out:
			if b == nil {
				return
			}
		case <-time.After(*timeout / 3):
			b = W{}.I(-2).I(11)
		}
		if b = append(W{}.I(len(b)), b...); rand.Intn(50) == 0 {
			cut := rand.Intn(len(b))
			w.Write(b[:cut])
			w.Flush()
			b = b[cut:]
		}
		if w.Write(b); len(out) == 0 {
			w.Flush()
		}
	}
}

func (s *Session) take(r *R, server int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	xid, zxid, err := r.I(), r.L(), r.I()
	if xid == -1 {
		r.take(8)
		event := &Call{event: r.S(), zxid: zxid, got: now(), conn: s.conns, session: s}
		delete(s.watches, event.event)
		s.frames = append(s.frames, event)
	}
	if xid < 0 {
		return
	}
	call := s.pending[0]
	if s.pending = s.pending[1:]; call.xid != xid {
		complain("reply-out-of-turn", xid, call)
	}
	call.got, call.zxid, s.zxid, s.frames = now(), zxid, zxid, append(s.frames, call)
	for _, step := range call.steps {
		if step.err = err; err == 0 && len(call.steps) > 1 {
			if code, _, _ := r.I(), r.take(1), r.I(); code == -1 {
				r.I()
				step.err = -2
			}
		}
		if step.err == 0 {
			if step.decode(r); step.code == get && step.arg == 1 {
				s.watches[step.path] = true
			}
		}
	}
	if call.isWrite() {
		statsMu.Lock()
		last := (server + 1) / len(addrs)
		waits[last] = append(waits[last], call.got-call.sent)
		statsMu.Unlock()
	}
	close(call.done)
	s.room.Broadcast()
}

func (c *Call) isWrite() bool { return c.steps[0].code == set || c.steps[0].code == create }

func (s *Session) submit(window int, steps ...*Step) *Call {
	s.mu.Lock()
	defer s.mu.Unlock()
	for !s.expired && (s.out == nil || len(s.pending) >= window) {
		s.room.Wait()
	}
	s.xid++
	call := &Call{steps: steps, xid: s.xid, conn: s.conns, sent: now(), session: s, done: make(chan bool)}
	if s.expired {
		close(call.done)
		return call
	}
	w := W{}.I(s.xid)
	if len(steps) > 1 {
		w = w.I(multi)
	}
	for _, step := range steps {
		if step.call, w = call, w.I(step.code); len(steps) > 1 {
			w = append(w, 0).I(-1)
		}
		w = step.encode(w)
	}
	if len(steps) > 1 {
		w = append(w.I(-1), 1).I(-1)
	}
	s.calls, s.pending = append(s.calls, call), append(s.pending, call)
	s.out <- w
	return call
}

func (s *Session) insist(step Step) *Step {
	for {
		try := step
		call := s.submit(1000, &try)
		if <-call.done; call.got != 0 || s.expired {
			return &try
		}
	}
}

func key(i int) string   { return fmt.Sprintf("%s/k%d", root, i) }
func queue(i int) string { return fmt.Sprintf("%s/q%d", root, i) }

func (s *Session) work() {
	own, serial, versions := key(*hot+s.no), 0, map[string]*Step{}
	window, speed, reads := 2+uneven(*depth), 0.2+1.6*rand.Float64(), []int{15, 40, 60, 85}[rand.Intn(4)]
	if *even {
		window, speed, reads = *depth, 1, 40
	}
	write := func(kind int) *Step {
		serial++
		step := &Step{code: set, path: key(uneven(*hot)), arg: -1, id: fmt.Sprintf("%d.%d", s.no, serial)}
		if *big > 0 && rand.Intn(100) == 0 {
			step.padding = rand.Intn(*big)
		}
		if s.mu.Lock(); kind == 0 {
			step.path = own
		} else if kind < 3 {
			step.code, step.arg, step.padding, step.path = create, 2, 0, queue(uneven(*queues))+"/"+step.id+"-"
		} else if seen := versions[step.path]; kind == 3 && seen != nil {
			step.arg = seen.version
		}
		s.mu.Unlock()
		return step
	}
	for due := now(); !stopping.Load() && !s.expired; {
		burst := 1
		if !*even && rand.Intn(10) == 0 {
			burst += uneven(window)
		}
		due = int64(math.Max(float64(due), float64(now()-1e9)) + rand.ExpFloat64()*float64(burst**count)*1e9 / *rate / speed)
		for ; due > now() && !stopping.Load(); time.Sleep(time.Duration(math.Min(1e8, float64(due-now())))) {
		}
		for ; burst > 0; burst-- {
			if n := rand.Intn(20); rand.Intn(100) >= reads && n < 4 {
				s.submit(window, write(3+rand.Intn(6)), write(1), write(0))
			} else if rand.Intn(100) >= reads {
				s.submit(window, write(rand.Intn(6)))
			} else if n = rand.Intn(20); n < 3 {
				s.submit(window, &Step{code: get, path: own, arg: rand.Intn(2)})
			} else if n < 6 {
				s.submit(window, &Step{code: exists, path: queue(uneven(*queues))})
			} else if n < 7 {
				s.submit(window, &Step{code: list, path: own})
			} else {
				step := &Step{code: get, path: key(uneven(*hot)), arg: rand.Intn(3) / 2}
				if s.submit(window, step); versions[step.path] == nil || versions[step.path].call.got != 0 && rand.Intn(2) == 0 {
					versions[step.path] = step
				}
			}
		}
	}
	s.insist(Step{code: get, path: own})
}

func report(name string) {
	statsMu.Lock()
	defer statsMu.Unlock()
	for i, who := range []string{"others", "last"} {
		if l := waits[i]; len(l) > 0 {
			sort.Slice(l, func(a, b int) bool { return l[a] < l[b] })
			name += fmt.Sprintf(" | %s: %d writes, p50 %d p99 %d max %d ms", who, len(l), l[len(l)/2]/1e6, l[len(l)*99/100]/1e6, l[len(l)-1]/1e6)
		}
		waits[i] = nil
	}
	fmt.Println(name, tally)
	tally = map[string]int{}
}

func main() {
	flag.Parse()
	rand.Seed(time.Now().UnixNano())
	addrs = strings.Split(*connect, ",")
	setup := newSession(0)
	setup.insist(Step{code: create, path: root})
	for i := 0; i < *hot+*count*2; i++ {
		setup.submit(500, &Step{code: create, path: key(i)})
	}
	for i := 0; i < *queues; i++ {
		setup.insist(Step{code: create, path: queue(i)})
	}
	setup.calls, setup.frames = nil, nil
	sessions, working := []*Session{setup}, sync.WaitGroup{}
	for no := 1; len(sessions) <= *count; no++ {
		if s := (*Session)(nil); !*spared || no%len(addrs) != len(addrs)-1 {
			s = newSession(no)
			sessions = append(sessions, s)
			working.Add(1)
			go func() { s.work(); working.Done() }()
		}
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		report(lines.Text())
	}
	stopping.Store(true)
	hang := time.AfterFunc(90*time.Second, func() { fmt.Println("BROKEN hang"); os.Exit(1) })
	working.Wait()
	hang.Stop()
	check(sessions)
}
