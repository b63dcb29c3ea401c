// Keeper's requests, quotas, and the roles that aim at one path of the server each.
package main

import (
	"flag"
	"fmt"
	"math"
	"math/rand"
	"os"
	"os/signal"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

var (
	rich   = flag.Bool("rich", false, "a third of the writes are under quotas, with containers and recursive removes")
	richer = flag.String("richer", "p1", "with -rich, e0 puts ephemerals there too")
)

func setQuotas() {
	if !*quotas {
		return
	}
	c := newClient("setup", 0, 40*time.Second, addrs)
	go c.run()
	for _, p := range []string{"", "/u", "/v", "/u/zookeeper_stats", "/v/zookeeper_stats"} {
		c.insist(Op{code: opCreate, path: "/zookeeper/quota/h" + p})
	}
	c.insist(Op{code: opCreate, path: "/zookeeper/quota/h/u/zookeeper_limits", data: fmt.Sprint("countHardLimit=", maxNodes)})
	c.insist(Op{code: opCreate, path: "/zookeeper/quota/h/v/zookeeper_limits", data: fmt.Sprint("byteHardLimit=", maxBytes)})
	time.Sleep(1500 * time.Millisecond) // mntr counts late
}

func (m *mixer) limitedWrite() Op {
	p := pick("/h/u/", "/h/v/") + pick("a/", "b/", "c/") + pick("p0", "p1", "p2", "p3", "p4", "t0")
	if *rich {
		p = p[:7] + pick("p0", "p0", "c0", "c0", "t0", "p0/p0", "c0/p0", "c0/c0", "c0/t0", "c0/c0/p0", "t0/p0", pick("p1", *richer), "c0/"+*richer)
		if n := rand.Intn(10); n < 2 {
			return Op{code: []int{opRemoveAll, opTryRemove}[n], path: p, arg: []int{20, -1}[n]}
		}
	}
	v := m.value()[:24] + "........................"[:rand.Intn(24)]
	switch n := rand.Intn(10); {
	case n < 5:
		o := m.create(p)
		o.data = v
		return o
	case n < 7:
		return Op{code: opSet, path: p, data: v, arg: -1}
	}
	return Op{code: opDelete, path: p, arg: -1}
}

func (m *mixer) keepersWrite() Op {
	p := treePath()
	switch n := rand.Intn(10); {
	case n < 3:
		return Op{code: opRemoveAll, path: p, arg: 1 + uneven(30)}
	case n < 5:
		return Op{code: opTryRemove, path: p, arg: m.version(p)}
	case n < 7:
		p = pick(p, key())
		return Op{code: opCheckNot, path: p, arg: m.version(p)}
	}
	p = pick(p, key())
	s := Stat{-1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1}
	if was := m.stats[p]; was != nil {
		[]func(){func() { s.czxid = was.czxid }, func() { s.mzxid = was.mzxid }, func() { s.cversion = was.cversion },
			func() { s.children = was.children }, func() { s.pzxid = was.pzxid }, func() { s.aversion = was.aversion },
			func() { s.length = was.length }, func() { s.version = was.version + rand.Intn(2) }}[rand.Intn(8)]()
	}
	return Op{code: opCheckStat, path: p, arg: -1, stat: &s}
}

func (m *mixer) keepersRead(watch bool) Op {
	p := pick(treePath(), treePath(), "/h/t", "/h/q/q1")
	switch n := rand.Intn(10); {
	case m.role == "keeper" && rand.Intn(2) == 0:
		o := Op{code: opMultiRead}
		for ; n >= 0; n -= 2 {
			o.steps = append(o.steps, Op{code: []int{opGet, opExists, opChildren2, opFiltered}[rand.Intn(4)], path: pick(treePath(), key()), watch: rand.Intn(2) == 0})
		}
		return o
	case n < 2:
		return Op{code: opFiltered, path: p, arg: rand.Intn(3), watch: watch}
	case n < 5:
		return Op{code: opDetails, path: p, arg: rand.Intn(3), watch: watch}
	case n < 8:
		return Op{code: opListAll, path: p, arg: 1 + uneven(60)}
	}
	return Op{code: opPage, path: p, arg: 1 + uneven(8), data: pick("", "c0", "e0", "p0"), watch: watch}
}

var (
	chased atomic.Int64 // the node that the loopers are at
	racks  atomic.Int64 // SIGUSR1 loses a rack
)

func init() {
	lost := make(chan os.Signal, 1)
	signal.Notify(lost, syscall.SIGUSR1)
	go func() {
		for range lost {
			racks.Add(1)
		}
	}()
}

func (m *mixer) moreRoles(round int) {
	c, dir := m.Client, fmt.Sprintf("/h/d/d%d", m.no%4)
	switch c.role {
	case "looper": // writes one node again at once, so that its server reads ahead
		p := fmt.Sprintf("/h/f/p%d", chased.Add(1))
		c.do(Op{code: opCreate, path: p, data: c.value()})
		for n := 4 + rand.Intn(12); n > 0; n-- {
			switch c.no % 3 {
			case 0:
				c.do(Op{code: opDelete, path: p, arg: -1})
				c.do(Op{code: opCreate2, path: p, data: c.value()})
			default:
				c.do(Op{code: opSet, path: p, data: c.value(), arg: -1})
			}
		}
		c.do(Op{code: opDelete, path: p + "/e", arg: -1})
		c.do(Op{code: opDelete, path: p, arg: -1})
	case "chaser": // gets in the loopers' way, mostly with a first watch
		p := fmt.Sprintf("/h/f/p%d", chased.Load()-int64(rand.Intn(2)))
		o := []Op{{code: opGet, watch: true}, {code: opExists, watch: true}, {code: opChildren2, watch: true}, {code: opAddWatch}, {code: opAddWatch, arg: 1},
			{code: opSet, data: c.value(), arg: rand.Intn(8) - 1}, {code: opSetACL, denied: 1 + rand.Intn(15), arg: -1}, {code: opCreate, data: c.value(), arg: 1}}[rand.Intn(8)]
		if o.path = p; o.isCreate() {
			o.path += "/e"
		} else if o.code == opSetACL && !*acls {
			return
		}
		reply := c.submit(o)
		if rand.Intn(3) == 0 { // overlaps it
			time.Sleep(time.Duration(rand.Intn(300)) * time.Microsecond)
			c.do([]Op{{code: opSet, path: p, data: c.value(), arg: -1}, {code: opGet, path: p, watch: true}}[rand.Intn(2)])
		}
		if <-reply; o.code == opSetACL {
			c.insist(Op{code: opGetACL, path: p})
		}
		if pause(2); o.code == opAddWatch {
			c.insist(Op{code: opRemoveWatch, path: p, arg: 3})
		}
		if round > 3000 {
			c.note("closes")
			c.insist(Op{code: opClose})
		}
	case "stepper": // a second request while the first is under way
		first := c.submit(m.op(70))
		time.Sleep(time.Duration(uneven(1500)) * time.Microsecond)
		c.do(m.op(70))
		<-first
		pause(*think)
	case "herd":
		if round == 0 {
			c.insist(Op{code: opChildren, path: dir, watch: true})
			c.insist(Op{code: opExists, path: "/h/d/a", watch: true})
		}
		select {
		case p := <-c.events:
			if pause(*think); p == dir {
				c.insist(Op{code: opChildren2, path: dir, watch: true})
			} else {
				c.insist(Op{code: opExists, path: p, watch: true})
			}
		case <-time.After(time.Second):
		}
	case "flipper": // A-B-A
		p := pick(dir+"/a", "/h/d/a")
		if there, back := (Op{code: opCreate, path: p, data: c.value()}), (Op{code: opDelete, path: p, arg: -1}); rand.Intn(3) == 0 {
			c.do(Op{code: opMulti, steps: []Op{there, back}})
		} else {
			c.submit(there)
			c.do(back)
		}
		pause(*think * 5)
	case "rack", "dozer": // A dozer is silent until just about when it is due.
		for i := 0; i < 20 && round == 0; i++ {
			c.submit(Op{code: opCreate, path: fmt.Sprintf("/h/d/d%d/g%d/e%x-%d", i%4, c.no%25, c.sid, i), arg: 1})
		}
		c.insist(Op{code: opSync, path: "/"})
		for was := racks.Load(); c.active() && racks.Load() == was; {
			time.Sleep(100 * time.Millisecond)
		}
		if c.active() && c.role == "rack" {
			c.die()
			nap(c.timeout + 8*time.Second)
		} else if c.active() {
			c.note("dozes")
			c.do(Op{code: opSync, path: "/"})
			c.wakes.Store(now() + int64(c.timeout) + int64(rand.Intn(2500))*1e6)
			c.sever(0, rand.Intn(2) == 0, "dozed")
			time.Sleep(time.Second)
		}
	case "listener", "sleeper": // These make no request for minutes, and a sleeper hears nothing meanwhile.
		for n := 1 + uneven(40); n > 0; n-- {
			c.submit(Op{code: []int{opGet, opExists, opChildren}[rand.Intn(3)], path: pick(anyPath(), treePath(), hoarded(rand.Intn(*hoard)), dir, "/h/d/a"), watch: true})
		}
		if !c.listsLate && (c.role == "listener" || c.no%2 == 0) && round < 2 {
			c.submit(Op{code: opAddWatch, path: pick("/h/t", "/h/t/p0", "/h/d", treePath(), key(), key()), arg: rand.Intn(2)})
		}
		c.insist(Op{code: opSync, path: "/"})
		for n := 1 + rand.Intn(3); n > 0 && c.active(); n-- {
			span := time.Duration(5+rand.Intn(*longest)) * time.Second
			if c.role == "listener" {
				nap(span)
				span = time.Duration(uneven(2000)) * time.Millisecond
			}
			c.sever(span, false, "broken")
			nap(2 * time.Second)
		}
	case "cache": // a list of several pieces, with a persistent watch, and spells without a request
		if round == 0 && c.no%3 != 1 {
			c.insist(Op{code: opAddWatch, path: pick("/h/t", "/h/k/k0", "/h/w", hoarded(0)), arg: rand.Intn(2)})
		}
		var last chan Res
		for i, n := 0, []int{*hoard, uneven(*hoard)}[int(math.Min(1, float64(round)))]; i < n; i++ {
			o := Op{code: []int{opExists, opExists, opGet, opChildren}[rand.Intn(4)], path: hoarded(rand.Intn(*hoard)), watch: true}
			if last = c.submit(o); i%300 == 0 || i == n-1 {
				<-last
			}
		}
		pause(*think * 20)
	case "churner": // of the nodes that caches watch
		p := hoarded(uneven(*hoard))
		for n := 1 + rand.Intn(3); n > 0; n-- {
			c.submit([]Op{{code: opDelete, path: p, arg: -1}, {code: opCreate, path: p, data: c.value()}, {code: opSet, path: p, data: c.value(), arg: -1},
				{code: opCreate, path: p + "/x", data: c.value()}, {code: opDelete, path: p + "/x", arg: -1}}[rand.Intn(5)])
		}
		c.do(Op{code: opCreate, path: hoarded(rand.Intn(*hoard)), data: c.value()})
		c.do(Op{code: opSet, path: hoarded(rand.Intn(*hoard)), data: c.value(), arg: -1})
		pause(*think / 4)
	case "mute": // sends nothing for about a timeout, while events keep coming
		for _, p := range []string{"/h/k/k0", "/h/k/k5", "/h/k/k40", "/h/k/k200"} {
			c.submit(Op{code: opExists, path: p, watch: true})
		}
		if c.no%4 < 2 && !c.listsLate && round == 0 {
			c.submit(Op{code: opAddWatch, path: "/h/k/k1"})
		}
		c.note("dozes")
		c.insist(Op{code: opSync, path: "/"})
		span := c.timeout/3 + time.Duration(rand.Int63n(int64(c.timeout)+2e9))
		c.wakes.Store(now() + int64(span))
		nap(span)
	case "follower": // one of many with the same watches, which falls behind
		for n := rand.Intn(4); n > 0; n-- {
			p := pick("/h/t", "/h/t", "/h/k", "/h/k", "/h/k/k0", "/h/k/k1", "/h/t/p0", "/h/m")
			o := []Op{{code: opAddWatch, arg: 1}, {code: opAddWatch, arg: 1}, {code: opAddWatch}, {code: opGet, watch: true}, {code: opChildren, watch: true}, {code: opRemoveWatch, arg: 1 + rand.Intn(5)}}[rand.Intn(6)]
			if o.path = p; o.watch || !c.listsLate {
				c.insist(o)
			}
		}
		c.stalls.Store(now() + rand.Int63n(int64(c.timeout)/2)*int64(rand.Intn(2)))
		pause(*think * 2)
		m.burst(30)
		pause(*think * 2)
	case "flood": // with many others it fills its server's room for calls, and has events to hear meanwhile
		if round == 0 && !c.listsLate && c.no%3 == 0 {
			c.insist(Op{code: opAddWatch, path: pick("/h/t", "/h/k", "/h/k/k0"), arg: 1})
		}
		var last chan Res
		for n := 40 + rand.Intn(60); n > 0; n-- {
			if last = c.submit(m.op(30)); n%2 == 0 { // This one fails, so that the store has little to do.
				last = c.submit(Op{code: opSet, path: "/h/none", data: strings.Repeat("x", 6000), arg: -1})
			}
			pause(2)
		}
		<-last
		pause(*think)
	case "lookout": // watches one group of the racks' nodes
		g := fmt.Sprintf("%s/g%d", dir, c.no%25)
		c.insist(Op{code: opChildren, path: g, watch: true})
		select {
		case <-c.events:
		case <-time.After(5 * time.Second):
		}
		pause(*think)
	default:
		time.Sleep(time.Second)
	}
}
