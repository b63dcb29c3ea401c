// Reads a record, and judges it. It knows only the frames and their times.
package main

import (
	"flag"
	"fmt"
	"math"
	"os"
	"sort"
	"strconv"
	"strings"
	"time"
)

var (
	doctor  = flag.String("doctor", "", "check: first falsify the record, in one of the ways in doctor.go")
	only    = flag.String("session", "", "show: the session, in hex")
	about   = flag.String("path", "", "show: in place of a session, the writes to this node and its witnessed changes")
	drains  = flag.Bool("drains", false, "check: servers were only drained, so a hang-up must lose and repeat nothing")
	verbose = flag.Int("examples", 3, "check: examples of each complaint")
)

type Req struct {
	op                      Op
	res                     Res
	conn                    *Conn
	xid, place              int
	sent, got, zxid         int64 // got is 0 if there was no reply
	after, before           int64 // a lost write's zxid lies between these
	took                    int64
	certain, pinned, fitted bool
}
type Frame struct { // from the server: a reply, a pong or an event
	t, zxid int64
	req     *Req
	kind    int
	path    string
}
type Conn struct {
	id                           int
	addr, role, why              string
	drops, refused, closing      bool
	loggedIn, listsLate          bool
	dialed, hello, welcome, shut int64
	seen                         int64 // the zxid in its handshake
	lastSent, lastAnswered       int64
	sess                         *Sess
	reqs                         []*Req
	pings                        []int64
	replied, ponged              int
	frames                       []Frame
}
type Sess struct {
	id, timeout           int64
	conns                 []*Conn
	role                  string
	loggedIn, listsLate   bool
	dozes                 bool
	died, closes, expired int64
	gone, goneLast        int64 // the zxids at which its first and last ephemerals went with it
}
type Note struct {
	t    int64
	sess *Sess
	text string
}

var (
	t0, tEnd   int64
	conns      []*Conn
	sessions   = map[int64]*Sess{}
	notes      []Note
	complaints = map[string]int{}
	tally      = map[string]int{}
	told       [][2]int64 // time, and the highest zxid that anybody had been told by then
	asked      [][2]int64 // zxid, and the last time at which a request was sent whose reply lay at or below it
)

func at(t int64) string { return time.Unix(0, t).UTC().Format("15:04:05.000") }
func complain(promise, f string, a ...interface{}) {
	if complaints[promise]++; complaints[promise] <= *verbose {
		fmt.Printf("BROKEN %s: %s\n", promise, fmt.Sprintf(f, a...))
	}
}
func (q *Req) String() string {
	return fmt.Sprintf("[%x %s conn %d xid %d sent %s got %s zxid %d %v -> %v]", q.conn.sess.id, q.conn.addr, q.conn.id, q.xid, at(q.sent), at(q.got), q.zxid, q.op, q.res)
}
func session(id int64) *Sess {
	if sessions[id] == nil {
		sessions[id] = &Sess{id: id}
	}
	return sessions[id]
}

func parse(name string) {
	b, err := os.ReadFile(name)
	if err != nil {
		fmt.Println(err)
		os.Exit(2)
	}
	byId := map[int]*Conn{}
	for len(b) >= 17 && len(b) >= 17+int(be.Uint32(b[13:])) {
		r := &R{b[1:]}
		kind, c, t, n := b[0], byId[r.I()], r.L(), r.I()
		id := int(be.Uint32(b[1:]))
		r.b, b = r.b[:n], r.b[n:]
		if tEnd = t; t0 == 0 {
			t0 = t
		}
		switch {
		case kind == 'N':
			sid, text, _ := strings.Cut(string(r.b), " ")
			id, _ := strconv.ParseInt(sid, 10, 64)
			s := session(id)
			notes = append(notes, Note{t, s, text})
			if text == "dies" {
				s.died = t
			} else if strings.HasPrefix(text, "mntr") {
				counted = append(counted, notes[len(notes)-1])
			} else if text == "dozes" {
				s.dozes = true
			} else if text == "old password" {
				tally["old-passwords"]++
			} else if text == "stuck" {
				complain("hang", "some session had no answer 70 s after the end")
			}
		case kind == 'D':
			f := strings.Fields(string(r.b))
			f = append(f, "", "")
			byId[id] = &Conn{id: id, addr: f[0], role: f[1], drops: f[3] == "true", loggedIn: f[4] == "true", listsLate: f[5] == "true", dialed: t}
			conns = append(conns, byId[id])
		case kind == 'C':
			c.shut, c.why = t, string(r.b)
		case kind == 'S' && c.hello == 0:
			c.hello, c.lastSent = t, t
			c.seen = int64(be.Uint64(r.b[4:]))
			r.b = r.b[16:]
			if sid := r.L(); sid != 0 {
				c.sess = session(sid)
				c.sess.conns = append(c.sess.conns, c)
			}
		case kind == 'S':
			c.lastSent = t
			if xid, code := r.I(), r.I(); code == opPing {
				c.pings = append(c.pings, t)
			} else if code != opAuth {
				c.reqs = append(c.reqs, &Req{op: decodeOp(code, r), conn: c, xid: xid, sent: t, place: len(c.reqs)})
				if code == opClose && c.sess != nil && c.sess.closes == 0 {
					c.sess.closes = t
				}
			}
		case kind == 'R' && c.welcome == 0:
			r.I()
			millis, sid := r.I(), r.L()
			if c.welcome, c.refused = t, millis <= 0; c.refused {
				if c.sess != nil && c.sess.expired == 0 {
					c.sess.expired = t
				}
				continue
			} else if c.sess == nil {
				c.sess = session(sid)
				c.sess.conns = append(c.sess.conns, c)
			}
			c.sess.timeout, c.sess.role, c.sess.loggedIn, c.sess.listsLate = int64(millis)*1e6, c.role, c.loggedIn, c.listsLate
		case kind == 'R':
			xid, zxid, err := r.I(), r.L(), r.I()
			if xid == -1 {
				kind, _, path := r.I(), r.I(), r.S()
				c.frames = append(c.frames, Frame{t: t, zxid: zxid, kind: kind, path: path})
			} else if xid == -4 && err == 0 {
				tally["logins"]++
			} else if xid == -2 && c.ponged < len(c.pings) {
				c.lastAnswered = max(c.lastAnswered, c.pings[c.ponged])
				// It may pass a reply only after a long silence, or a long wait.
				heard := c.welcome
				for i := len(c.frames) - 1; i >= 0; i-- {
					if f := c.frames[i]; f.req != nil || f.kind != 0 || t-f.t > 1e8 { // Pongs go together.
						heard = f.t
						break
					}
				}
				if tally["pongs"]++; c.replied < len(c.reqs) && c.reqs[c.replied].sent < c.pings[c.ponged] {
					if tally["pongs-ahead"]++; max(t-heard, t-c.pings[c.ponged]) < c.sess.timeout/8 {
						complain("ordered/pong-out-of-turn", "conn %d of %x at %s", c.id, c.sess.id, at(t))
					}
				}
				c.ponged++
				c.frames = append(c.frames, Frame{t: t})
			} else if c.replied < len(c.reqs) && c.reqs[c.replied].xid == xid {
				q := c.reqs[c.replied]
				c.replied++
				q.got, q.zxid, q.res = t, zxid, decodeRes(q.op.code, err, r)
				c.lastAnswered = max(c.lastAnswered, q.sent)
				c.frames = append(c.frames, Frame{t: t, zxid: zxid, req: q})
			} else {
				complain("ordered/reply-out-of-turn", "conn %d xid %d at %s", c.id, xid, at(t))
			}
		}
	}
}
func max(a, b int64) int64 {
	if a > b {
		return a
	}
	return b
}

// Whether its zxid says when it was served.
func (q *Req) dated() bool {
	return q.got != 0 && q.xid > 0 && q.op.code != opSetWatches && q.op.code != opSetWatches2 && q.res.err != eLoss
}

var refusals = flag.Bool("refusals", false, "check: limits, an overload or a full store may refuse calls, which must then have no effect")

func (q *Req) refusedWith(code int) bool {
	for _, s := range q.res.steps {
		if s.err == code || code == -7 && s.err == eLoss {
			return *refusals
		}
	}
	return *refusals && q.res.err == code
}
func timelines() {
	for _, c := range conns {
		for _, f := range c.frames {
			if f.kind != 0 || (f.req != nil && f.req.dated()) {
				told = append(told, [2]int64{f.t, f.zxid})
			}
			if f.req != nil && f.req.dated() && !f.req.refusedWith(-7) {
				asked = append(asked, [2]int64{f.zxid, f.req.sent})
			}
		}
	}
	for _, l := range [][][2]int64{told, asked} {
		sort.Slice(l, func(i, j int) bool { return l[i][0] < l[j][0] })
		for i := 1; i < len(l); i++ {
			l[i][1] = max(l[i][1], l[i-1][1])
		}
	}
}
func below(l [][2]int64, x int64) int64 {
	if i := sort.Search(len(l), func(i int) bool { return l[i][0] >= x }); i > 0 {
		return l[i-1][1]
	}
	return 0
}

// A change with this zxid was committed between these times.
func earliest(zxid int64) int64 { return below(asked, zxid) }
func latest(zxid int64) int64 {
	if i := sort.Search(len(told), func(i int) bool { return told[i][1] >= zxid }); i < len(told) {
		return told[i][0]
	}
	return math.MaxInt64
}

func check(name string, show bool) {
	parse(name)
	if show && *about != "" {
		for _, c := range conns {
			for _, q := range c.reqs {
				if q.op.isWrite() && strings.Contains(q.op.String(), "("+*about+" ") {
					fmt.Println(at(q.sent), q)
				}
			}
			for _, f := range c.frames {
				if c.sess == conns[0].sess && f.path == *about {
					fmt.Println(at(f.t), "event", f.kind, f.zxid)
				}
			}
		}
		os.Exit(0)
	} else if show {
		id, _ := strconv.ParseInt(*only, 16, 64)
		for _, c := range session(id).conns {
			fmt.Println(c)
			for _, f := range c.frames {
				if f.req != nil {
					fmt.Println("  ", f.req)
				} else {
					fmt.Println("  ", at(f.t), "event (0 is a pong)", f.kind, f.path, f.zxid)
				}
			}
			for _, q := range c.reqs[c.replied:] {
				fmt.Println("   lost", q)
			}
		}
		os.Exit(0)
	}
	falsify(*doctor)
	timelines()
	tapped := conns[0].role == "tapped"
	if !tapped {
		replay()
		for _, s := range sessions {
			checkWatches(s)
		}
		checkLocks()
		checkCounts()
	}
	checkOrder(tapped)
	checkLives()
	service()
	for _, m := range []map[string]int{tally, complaints} {
		var l []string
		for k, v := range m {
			l = append(l, fmt.Sprintf("%s=%d", k, v))
		}
		sort.Strings(l)
		fmt.Println(strings.Join(l, " "))
	}
	if len(complaints) > 0 {
		fmt.Println("VERDICT: complaints")
		os.Exit(1)
	}
	fmt.Println("VERDICT: held")
	os.Exit(0)
}

func checkOrder(tapped bool) {
	for _, s := range sessions {
		var replied int64
		for _, c := range s.conns {
			last := replied
			for _, f := range c.frames {
				q := f.req
				if f.kind == 0 && (q == nil || !q.dated()) {
					continue
				}
				if f.zxid < last && !tapped && q == nil && !s.loggedIn && c != s.conns[0] && *acls {
					if tally["zxid-fell-perhaps-after-a-withheld-event"]++; *verbose > 3 {
						fmt.Printf("%x conn %d at %s: %d after %d %v\n", s.id, c.id, at(f.t), f.zxid, last, f)
					}
					continue
				} else if f.zxid < last && !tapped {
					complain("ordered/zxid-fell", "%x conn %d at %s: %d after %d %v", s.id, c.id, at(f.t), f.zxid, last, f)
				}
				if last = f.zxid; q == nil {
					continue
				}
				tally["replies"]++
				if s.gone != 0 && f.zxid >= s.gone && q.op.code != opClose {
					complain("final/served-after-end", "ended at %d: %v", s.gone, q)
				}
				replied = f.zxid
				if z := below(told, q.sent); f.zxid < z && !q.refusedWith(-7) && (q.op.isWrite() || lastChange(z) > f.zxid) {
					complain("fresh/stale", "somebody had been told %d: %v", z, q)
				}
			}
		}
	}
}
