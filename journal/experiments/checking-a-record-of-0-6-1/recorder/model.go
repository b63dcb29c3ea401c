// Replays every write in the order of zxids on a model of the tree, and compares every reply and event with it.
package main

import (
	"fmt"
	"math"
	"sort"
	"strings"
)

type Node struct {
	Stat
	data      string
	kids      map[string]bool
	created   int
	denied    int
	padding   int
	kind      int // the create's flags
	ttl       int64
	uncertain bool // several lost writes could have made it
}
type Change struct {
	zxid  int64
	kind  int
	path  string
	times int
	sight int // for those who have not logged in
}

const visible, hidden, either = 0, 1, 2

func sightOf(p string, n *Node) int {
	for _, w := range lostACLs {
		if w.took == 0 && w.op.path == p && w.after < present && w.before >= present {
			return either
		}
	}
	return n.denied & mayRead
}

type pin struct {
	path string
	zxid int64
}

var (
	tree      = map[string]*Node{"/": {kids: map[string]bool{}}}
	owned     = map[int64]map[string]bool{}
	undo      []func()
	effects   []Change
	changes   []Change
	byWatch   = map[watchKey][]int{} // the changes that concern a watch
	seen      = map[pin]Res{}        // what reads showed of a node at an mzxid
	shownAt   = map[string]int64{}   // the mzxid at which a value was shown
	owners    = map[pin]int64{}
	lostACLs  []*Req
	witnessed = map[int64][]Change{}
	present   int64
	horizon   int64 // some witness had everything through this zxid
)

func parent(p string) string {
	if i := strings.LastIndex(p, "/"); i > 0 {
		return p[:i]
	}
	return "/"
}
func (n *Node) stat() *Stat {
	s := n.Stat
	s.length, s.children = len(n.data), len(n.kids)
	return &s
}
func put(p string, n *Node) {
	name, up := p[strings.LastIndex(p, "/")+1:], tree[parent(p)]
	if old := tree[p]; n == nil {
		delete(up.kids, name)
		delete(tree, p)
		if delete(owned[old.owner], p); len(owned[old.owner]) == 0 {
			delete(owned, old.owner)
		}
	} else if tree[p], up.kids[name] = n, true; n.owner != 0 {
		if owned[n.owner] == nil {
			owned[n.owner] = map[string]bool{}
		}
		owned[n.owner][p] = true
	}
}
func touch(n *Node) { old := *n; undo = append(undo, func() { *n = old }) }
func link2(p string, n *Node, z int64, kind int) {
	up, old := tree[parent(p)], tree[p]
	if up == nil || n == nil && (old == nil || len(old.kids) > 0) {
		return // only in a history that has been complained of
	}
	touch(up)
	put(p, n)
	undo = append(undo, func() { put(p, old) })
	if up.cversion, up.pzxid = up.cversion+1, z; n != nil {
		up.created++
	}
	if n == nil {
		use(p, -1, -len(old.data))
		n = old
	} else {
		use(p, 1, len(n.data))
	}
	effects = append(effects, Change{z, kind, p, 1, sightOf(p, n)}, Change{z, evChildren, parent(p), 1, sightOf(parent(p), up)})
}
func rollBack() {
	for i := len(undo) - 1; i >= 0; i-- {
		undo[i]()
	}
	undo, effects = nil, nil
}
func count(p string) (sum int) {
	for k := range tree[p].kids {
		sum += 1 + count(p+"/"+k)
	}
	return
}

var times = map[pin]int64{}

func same(o *Op, want, got *Res) bool {
	if want.err != got.err || want.path != got.path || want.data != got.data || want.count != got.count || len(want.steps) != len(got.steps) {
		return false
	}
	for i := range want.steps {
		if !same(o, &want.steps[i], &got.steps[i]) {
			return false
		}
	}
	if got.stat != nil {
		g := *got.stat
		for k, t := range map[int64]int64{g.czxid: g.ctime, g.mzxid: g.mtime} {
			if old, ok := times[pin{"", k}]; ok && old != t {
				complain("model/time-changed", "%s zxid %d had time %d, now %d", o.path, k, old, t)
			}
			times[pin{"", k}] = t
		}
		if g.ctime, g.mtime = 0, 0; want.stat == nil || g != *want.stat {
			return false
		}
	}
	if o.code != opPage {
		sort.Strings(want.list)
		sort.Strings(got.list)
	}
	return strings.Join(want.list, "/") == strings.Join(got.list, "/")
}

// Equal changes of one zxid count as one, at the place of the first.
func fold(l []Change, children bool) (out []Change) {
	index := map[watchKey]int{}
	for _, c := range l {
		if i, ok := index[watchKey{c.kind, c.path}]; ok {
			if out[i].times++; out[i].sight != c.sight {
				out[i].sight = either
			}
		} else if children || c.kind != evChildren {
			index[watchKey{c.kind, c.path}] = len(out)
			out = append(out, c)
		}
	}
	return
}

// A connection may have had only a part of a zxid's events.
func merge(a, b []Change) []Change {
	size := func(l []Change) (n int) {
		for _, c := range l {
			n += c.times
		}
		return
	}
	if size(b) > size(a) {
		return b
	}
	return a
}
func alike(a, b []Change) bool {
	for i := range a {
		if i >= len(b) || a[i].kind != b[i].kind || a[i].path != b[i].path || a[i].times != b[i].times {
			return false
		}
	}
	return len(a) == len(b)
}
func commit() {
	for _, c := range fold(effects, true) {
		add := func(kind int, p string) {
			byWatch[watchKey{kind, p}] = append(byWatch[watchKey{kind, p}], len(changes))
		}
		add(wPersistent, c.path)
		if c.kind == evChildren || c.kind == evDeleted {
			add(wChild, c.path)
		}
		if c.kind != evChildren {
			add(wData, c.path)
			for p := c.path; p != "/"; p = parent(p) {
				add(wRecursive, p)
			}
		}
		changes = append(changes, c)
		n := tree[c.path]
		if c.kind != evData || n == nil || n.ttl > 0 {
			endIdleness(c.path, c.zxid)
			if n != nil && len(n.kids) == 0 && (n.ttl > 0 || n.kind == 4 && n.created > 0) {
				idleSince[c.path] = c.zxid
			}
		}
	}
	if len(effects) > 0 && len(counted) > 0 {
		ephemerals := 0
		for _, paths := range owned {
			ephemerals += len(paths)
		}
		sizes = append(sizes, [3]int64{effects[0].zxid, int64(len(tree) - 1), int64(ephemerals)})
	}
	if len(effects) > 0 {
		noteUsage(effects[0].zxid)
	}
	undo, effects = nil, nil
}

var (
	idleSince = map[string]int64{}
	sizes     [][3]int64 // zxid, nodes, ephemerals
	counted   []Note
)

// The grace is 3 s, the TTL 2 s, and a node may go 2 s after it is due. We allow 2 s more.
func endIdleness(path string, z int64) {
	if since, ok := idleSince[path]; ok {
		delete(idleSince, path)
		if from, to := latest(since), earliest(z); to-from > 3e9 {
			idle := to - from - outage(from, to)
			if tally["worst-reaping-ms"] = int(max(int64(tally["worst-reaping-ms"]), idle/1e6)); idle > 7e9 {
				complain("reaping/late", "%s had no child from %s to %s, of which %d ms were no outage", path, at(from), at(to), idle/1e6)
			}
		}
	}
}

// What mntr counted at the end, less what it did at the start, must have been true in the seconds before.
func checkCounts() {
	for p := range idleSince {
		endIdleness(p, horizon)
	}
	for i := 1; i < len(counted); i++ {
		var a, b, nodes, ephemerals int64
		fmt.Sscanf(counted[0].text, "mntr %d %d", &a, &b)
		fmt.Sscanf(counted[i].text, "mntr %d %d", &nodes, &ephemerals)
		fits, last := false, sizes[len(sizes)-1]
		for j, s := range sizes {
			fits = fits || s[1] == nodes-a && s[2] == ephemerals-b && (j == len(sizes)-1 || latest(sizes[j+1][0]) > counted[i].t-3e9)
		}
		if tally["counts"]++; !fits {
			complain("counts", "mntr has %d nodes and %d ephemerals, the model %d and %d", nodes-a, ephemerals-b, last[1], last[2])
		}
	}
}
func firstAfter(z int64) int {
	return sort.Search(len(changes), func(i int) bool { return changes[i].zxid > z })
}
func lastChange(z int64) int64 {
	if i := firstAfter(z); i > 0 {
		return changes[i-1].zxid
	}
	return 0
}
func learn(o *Op, s *Res) {
	for i := 0; i < len(s.steps) && i < len(o.steps); i++ {
		learn(&o.steps[i], &s.steps[i])
	}
	for i := 0; o.code == opDetails && i < len(s.steps) && i < len(s.list); i++ {
		learn(&Op{code: opGet, path: o.path + "/" + s.list[i]}, &s.steps[i])
	}
	if s.stat != nil && !o.isCreate() {
		owners[pin{o.path, s.stat.czxid}] = s.stat.owner
		if o.code == opGet {
			seen[pin{o.path, s.stat.mzxid}], shownAt[short(s.data)] = *s, s.stat.mzxid
		} else if _, ok := seen[pin{o.path, s.stat.mzxid}]; !ok && o.code != opSet {
			seen[pin{o.path, s.stat.mzxid}] = Res{stat: s.stat, err: 1}
		}
	}
}

// Whether the lost write, just applied, agrees with all that reads showed, and whether one of them shows it.
func agrees(q *Req, z int64) (ok, shown bool) {
	for _, o := range append(q.op.steps, q.op) {
		if at, was := shownAt[short(o.data)]; was && o.data != "" && at != z {
			return false, false
		}
	}
	for _, e := range effects {
		if n := tree[e.path]; n != nil && n.mzxid == z {
			s, was := seen[pin{e.path, z}]
			owner, known := owners[pin{e.path, n.czxid}]
			if was && (s.stat.length != len(n.data) || s.err == 0 && s.data != n.data) || known && n.czxid == z && owner != n.owner {
				return false, false
			}
			shown = shown || was && s.err == 0 && s.data != ""
		}
	}
	return true, shown
}

func replay() {
	var items, lost []*Req
	for _, s := range sessions {
		var waiting []*Req
		for _, c := range s.conns {
			var run []Change
			for i, f := range c.frames {
				if q := f.req; q != nil && (q.refusedWith(-7) || q.refusedWith(-1)) {
					tally[fmt.Sprint("refused-for-time-", q.refusedWith(-7))]++
				} else if q != nil && q.dated() {
					for _, w := range waiting {
						w.before = f.zxid
					}
					waiting, items = nil, append(items, q)
					learn(&q.op, &q.res)
					if c.role == "witness" {
						horizon = max(horizon, f.zxid)
					}
				} else if f.kind != 0 && c.role == "witness" {
					run = append(run, Change{f.zxid, f.kind, f.path, 1, 0})
				}
				if len(run) > 0 && (i == len(c.frames)-1 || c.frames[i+1].zxid != 0 && (c.frames[i+1].zxid != run[0].zxid || c.frames[i+1].kind == 0)) {
					witnessed[run[0].zxid], run = merge(witnessed[run[0].zxid], fold(run, false)), nil
				}
			}
			for _, q := range c.reqs[c.replied:] {
				if q.op.isWrite() && !strings.HasPrefix(q.op.path, "/zookeeper") {
					q.after, q.before = below(told, q.sent), math.MaxInt64
					if c.replied > 0 && c.reqs[c.replied-1].dated() {
						q.after = max(q.after, c.reqs[c.replied-1].zxid)
					}
					if s.expired != 0 || s.died != 0 {
						q.before = below(told, q.sent+3*s.timeout+30e9)
					}
					if waiting = append(waiting, q); q.op.code == opSetACL {
						lostACLs = append(lostACLs, q) // No event dates it.
					} else {
						lost = append(lost, q)
					}
				}
			}
		}
	}
	tally["lost-writes"] = len(lost)
	for z := range witnessed {
		items = append(items, &Req{zxid: z})
	}
	rank := func(q *Req) int {
		if q.conn == nil {
			return 1
		} else if q.op.isWrite() {
			return 0
		}
		return 2
	}
	sort.Slice(items, func(i, j int) bool {
		a, b := items[i], items[j]
		return a.zxid < b.zxid || a.zxid == b.zxid && rank(a) < rank(b)
	})
	sort.SliceStable(lost, func(i, j int) bool { return lost[i].after < lost[j].after })
	var open []*Req
	var done int64
	next := 0
	for _, q := range items {
		z := q.zxid
		if present = z; z > horizon {
			tally["unjudged"]++
			continue
		} else if q.conn == nil {
			if done == z {
				continue
			}
			for ; next < len(lost) && lost[next].after < z; next++ {
				open = append(open, lost[next])
			}
			kept := open[:0]
			for _, w := range open {
				if w.took == 0 && w.before >= z {
					kept = append(kept, w)
				}
			}
			open = kept
			explain(z, witnessed[z], open, lost[:next])
			continue
		}
		switch q.op.code {
		case opSync, opAddWatch, opCheckWatch, opRemoveWatch:
			continue
		case opClose:
			tally["closes"]++
			for p := range owned[q.conn.sess.id] {
				if !tree[p].uncertain && q.res.err == 0 {
					complain("prompt-cleanup/close", "%s outlives %v", p, q)
				}
			}
			continue
		}
		if q.conn.listsLate || q.conn.role == "keeper" { // These are told of a quota by another error.
			if q.res.err == -1 {
				q.res.err = eQuota
			}
			for i := range q.res.steps {
				if q.res.steps[i].err == -1 {
					q.res.steps[i].err = eQuota
				}
			}
		}
		if e := q.res.err; e == -1 || e == -8 {
			complain(fmt.Sprint("refused", e), "%v", q)
			continue
		} else if strings.HasPrefix(q.op.path, "/zookeeper") || strings.HasPrefix(q.op.path, "/keeper") {
			checkUsage(q)
			continue
		}
		want := decide(q)
		if q.op.code == opEphemerals {
			for _, l := range []*[]string{&want.list, &q.res.list} {
				var sure []string
				for _, p := range *l {
					if tree[p] == nil || !tree[p].uncertain {
						sure = append(sure, p)
					}
				}
				*l = sure
			}
		}
		if !same(&q.op, &want, &q.res) {
			complain(map[bool]string{true: "model/write", false: "model/read"}[q.op.isWrite()], "%v should be %v", q, want)
		}
		if q.res.err == eNoAuth {
			tally["noauth"]++
		} else if q.op.code == opMulti {
			tally["multis"]++
		} else if q.op.isCreate() && q.op.arg&2 != 0 && q.res.err == 0 {
			tally["sequential"]++
		}
		if len(effects) > 0 {
			tally["writes"]++
			if done == z {
				complain("model/zxid-twice", "%v", q)
			} else if !alike(fold(effects, false), witnessed[z]) {
				complain("durable/not-witnessed", "%v, but witnesses saw %v", q, witnessed[z])
			}
			done = z
		}
		commit()
	}
	// Lost writes leave a prefix. A set of the session's own node cannot have been refused.
	gap, last := map[*Conn]*Req{}, map[*Conn]*Req{}
	sort.SliceStable(lost, func(i, j int) bool { return lost[i].place < lost[j].place })
	for _, q := range lost {
		c := q.conn
		if !*refusals && !q.fitted && q.op.code == opSet && strings.HasPrefix(q.op.path, "/h/o/") && gap[c] == nil && c.reqs[c.replied].op.code != opCreate {
			gap[c] = q
		} else if q.took != 0 {
			if *drains && c.wasHungUpOn() && q.certain {
				complain("drain/unanswered-write-happened", "%v at %d, %v", q, q.took, c)
			}
			if tally["lost-writes-that-happened"]++; !q.certain {
				continue
			} else if gap[c] != nil {
				complain("ordered/gap", "%v happened at %d, but not %v", q, q.took, gap[c])
			} else if last[c] != nil && last[c].took > q.took {
				complain("ordered/lost-writes", "%v at %d, %v at %d", last[c], last[c].took, q, q.took)
			}
			last[c] = q
			for _, later := range c.sess.conns {
				if later.dialed > c.dialed && later.welcome != 0 && later.welcome < earliest(q.took) {
					complain("durable/unsettled", "%v happened at %d, after %v", q, q.took, later)
				}
			}
		}
	}
}
