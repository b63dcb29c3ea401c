// Judges expiries, locks and waits.
package main

import (
	"fmt"
	"math"
	"sort"
	"strings"
)

func (c *Conn) wasHungUpOn() bool {
	return c.why == "EOF" || strings.HasSuffix(c.why, "reset by peer")
}

func (c *Conn) String() string {
	s := fmt.Sprintf("conn %d to %s at %s:", c.id, c.addr, at(c.dialed))
	if c.welcome == 0 {
		s += fmt.Sprintf(" handshake unanswered (the server answered %d others meanwhile)", answeredBy(c.addr, c.hello, c.shut))
	} else if c.refused {
		return s + " told expired at " + at(c.welcome)
	} else {
		heard := c.welcome
		if len(c.frames) > 0 {
			heard = c.frames[len(c.frames)-1].t
		}
		s += fmt.Sprintf(" in after %d ms, last heard %s, last answered was sent %s, last sent %s, %d unanswered", (c.welcome-c.hello)/1e6, at(heard), at(c.lastAnswered), at(c.lastSent), len(c.reqs)-c.replied)
	}
	return s + fmt.Sprintf("; ended %s by %s", at(c.shut), c.why[strings.LastIndex(c.why, ":")+1:])
}

var served map[string][]int64

// Requests that the server answered, which were both sent and answered within about that time.
func answeredBy(addr string, from, to int64) int {
	if served == nil {
		served = map[string][]int64{}
		for _, c := range conns {
			for _, q := range c.reqs[:c.replied] {
				if q.got-q.sent < 1e9 {
					served[c.addr] = append(served[c.addr], q.sent)
				}
			}
		}
		for _, l := range served {
			sort.Slice(l, func(i, j int) bool { return l[i] < l[j] })
		}
	}
	l := served[addr]
	return int(max(0, int64(sort.Search(len(l), func(i int) bool { return l[i] >= to })-sort.Search(len(l), func(i int) bool { return l[i] >= from }))))
}

// Time between these in which no write was both sent and acknowledged, in gaps of half a second or more.
var commits []int64

func outage(from, to int64) (sum int64) {
	if commits == nil {
		for _, c := range conns {
			for _, q := range c.reqs[:c.replied] {
				if q.op.isWrite() && q.got-q.sent < 1e9 {
					commits = append(commits, q.sent)
				}
			}
		}
		sort.Slice(commits, func(i, j int) bool { return commits[i] < commits[j] })
	}
	last := from
	for i := sort.Search(len(commits), func(i int) bool { return commits[i] >= from }); last < to; i++ {
		next := to
		if i < len(commits) && commits[i] < to {
			next = commits[i]
		}
		if next-last > 5e8 {
			sum += next - last
		}
		last = next
	}
	return
}

func (s *Sess) answeredBy(t int64) (last int64) {
	for _, c := range s.conns {
		for i, f := range c.frames {
			if f.req != nil && f.t <= t {
				last = max(last, f.req.sent)
			} else if i == len(c.frames)-1 && f.t <= t {
				last = max(last, c.lastAnswered)
			}
		}
	}
	return
}

func checkLives() {
	var worst int64
	shown := 0
	for _, s := range sessions {
		if s.timeout == 0 {
			continue
		}
		tally["sessions"]++
		tally["connections"] += len(s.conns)
		ended := s.expired
		if s.gone != 0 && (ended == 0 || latest(s.gone) < ended) {
			ended = latest(s.gone)
		}
		var sent, answered, heard int64
		for _, c := range s.conns {
			if c.welcome != 0 && !c.refused {
				answered, heard = max(answered, c.lastAnswered), max(heard, c.hello)
				if s.expired != 0 && c.hello > s.expired || s.gone != 0 && c.hello > latest(s.gone) {
					complain("final/resumed-after-end", "%x %v", s.id, c)
				}
			}
			if !c.refused && (s.goneLast == 0 || c.hello < earliest(s.goneLast)) {
				sent = max(sent, c.lastSent)
			}
		}
		if s.closes != 0 && (ended == 0 || s.closes < ended) {
			continue
		}
		if ended == 0 {
			if s.died != 0 && owned[s.id] != nil && tEnd-sent-outage(sent, tEnd) > s.timeout+6e9 {
				complain("prompt-cleanup/never", "%x died at %s", s.id, at(s.died))
			}
			continue
		}
		tally["expiries"]++
		if s.expired != 0 && s.goneLast != 0 && s.expired < earliest(s.goneLast) {
			complain("final/told-before-its-ephemerals-went", "%x at %s", s.id, at(s.expired))
		}
		for _, c := range s.conns {
			for _, f := range c.frames {
				if f.kind != 0 && ended < earliest(f.zxid)+s.timeout*2/3 {
					complain("no-early-expiry/after-an-event", "%x T=%d ms ended by %s, but had an event of %s", s.id, s.timeout/1e6, at(ended), at(earliest(f.zxid)))
				}
			}
		}
		if ended < answered+s.timeout || ended < heard+s.timeout*2/3 {
			complain("no-early-expiry", "%x T=%d ms ended by %s, but a request of %s or a handshake of %s was answered", s.id, s.timeout/1e6, at(ended), at(answered), at(heard))
		}
		if s.goneLast != 0 && (s.died != 0 || s.dozes) {
			t := earliest(s.goneLast)
			late := t - sent - s.timeout - outage(sent, t)
			if worst = max(worst, late); late > 5e9 {
				complain("prompt-cleanup/late", "%x T=%d ms last sent %s, ephemerals still there at %s, outages %d ms", s.id, s.timeout/1e6, at(sent), at(t), outage(sent, t)/1e6)
			}
		}
		if s.dozes || s.died != 0 && (s.died < ended-s.timeout/2 || s.role == "keeper") {
			continue
		}
		// A live client. Did it reach, in time, a server that was serving others?
		kind, from := "live-expired/reached-no-working-server", max(answered, heard)
		for _, c := range s.conns {
			until := c.shut
			if until == 0 || until > ended-5e8 {
				until = ended - 5e8
			}
			if c.hello != 0 && c.welcome == 0 && c.hello > from && c.hello < from+s.timeout && c.why != "abandoned" && answeredBy(c.addr, c.hello, until) > 0 && until-c.hello > 1e9 {
				kind = "live-expired/handshake-ignored-by-a-working-server"
			}
			if c.welcome != 0 && !c.refused && c.lastSent > from+1e9 && answeredBy(c.addr, c.lastSent, until) > 0 && kind == "live-expired/reached-no-working-server" {
				kind = "live-expired/its-server-came-back-and-ignored-it"
			}
			for _, t := range append(c.pings, c.lastSent) {
				if c.welcome != 0 && !c.refused && t > from+2e9 && t < until && answeredBy(c.addr, t, t+1e9) > 0 && until-t > 1e9 {
					kind = "live-expired/frames-ignored-by-a-working-server"
				}
			}
		}
		if kind != "live-expired/reached-no-working-server" {
			complaints[kind]++
		}
		if tally[kind]++; tally[kind] <= *verbose && shown < 3**verbose {
			shown++
			fmt.Printf("%s %x %s T=%d ms, ended by %s, outages %d ms\n", kind, s.id, s.role, s.timeout/1e6, at(ended), outage(from, ended)/1e6)
			for _, c := range s.conns {
				if c.shut > from-s.timeout/2 || c.shut == 0 {
					fmt.Println("     ", c)
				}
			}
		}
	}
	tally["worst-cleanup-ms-past-T"] = int(worst / 1e6)
}

// A holder's time ends at its release, or T after it sent its last answered request.
func checkLocks() {
	type hold struct {
		Note
		until int64
	}
	holds, open := map[string]*hold{}, map[*Sess]*hold{}
	for _, n := range notes {
		if n.text == "releases" && open[n.sess] != nil {
			open[n.sess].until = n.t
		} else if strings.HasPrefix(n.text, "holds ") {
			tally["locks"]++
			dir := parent(n.text[6:])
			if h := holds[dir]; h != nil && h.until > n.t && h.sess.answeredBy(n.t)+h.sess.timeout > n.t && n.sess.answeredBy(n.t)+n.sess.timeout > n.t {
				complain("locks/two-holders", "%v and %v at %s", h.text, n.text, at(n.t))
			}
			holds[dir] = &hold{n, math.MaxInt64}
			open[n.sess] = holds[dir]
		}
	}
}

// For each server, the spells of over 2 s in which it answered no prompt request.
func service() {
	answeredBy("", 0, 0)
	outage(0, 0)
	served["writes"] = commits
	var names []string
	for a := range served {
		names = append(names, a)
	}
	sort.Strings(names)
	for _, a := range names {
		line := ""
		for i, l := 1, served[a]; i < len(l); i++ {
			if l[i]-l[i-1] > 2e9 {
				line += fmt.Sprintf(" %s+%.1f", at(l[i-1])[3:10], float64(l[i]-l[i-1])/1e9)
			}
		}
		fmt.Println("gaps", a+line)
	}
	for _, c := range conns {
		for _, q := range c.reqs {
			if end := max(q.got, c.shut*(1-int64(math.Min(1, float64(q.got))))); end-q.sent > 5e9 && q.place <= c.replied && !strings.Contains(c.why, "deaf") {
				from := q.sent
				if q.place > 0 {
					from = max(from, c.reqs[q.place-1].got)
				}
				good := 0
				for t := from; t+1e9 < end; t += 1e9 {
					if answeredBy(c.addr, t, t+1e9) > 10 {
						good++
					}
				}
				if good >= 5 {
					if tally["starved-5s"]++; tally["starved-5s"] <= *verbose {
						fmt.Printf("starved for %d s while its server answered others: %v, %s\n", good, q, c.why)
					}
				}
			}
		}
	}
}
