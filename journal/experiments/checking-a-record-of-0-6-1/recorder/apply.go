// What each request does to the model, by ZooKeeper's rules and Keeper's.
package main

import (
	"fmt"
	"sort"
	"strings"
)

const maxNodes, maxBytes = 14, 400 // the hard limits of /h/u and of /h/v

type Usage struct{ nodes, bytes int }

var (
	usage       = map[string]*Usage{"/h/u": {}, "/h/v": {}}
	usages      [][3]int64 // zxid, the nodes of /h/u, the bytes of /h/v
	surplus     Usage      // added to those, to try a refusal against an earlier moment
	refusedStep *Op        // a recursive remove that is taken to be too large
)

func quotaOver(p string) *Usage {
	if len(p) == 4 || len(p) > 4 && p[4] == '/' {
		return usage[p[:4]]
	}
	return nil
}
func use(p string, nodes, bytes int) {
	if u := quotaOver(p); u != nil {
		old := *u
		undo = append(undo, func() { *u = old })
		u.nodes, u.bytes = u.nodes+nodes, u.bytes+bytes
	}
}
func exceeds(p string, nodes, bytes int) bool {
	u := quotaOver(p)
	return *quotas && (u == usage["/h/u"] && nodes > 0 && u.nodes+surplus.nodes+nodes > maxNodes ||
		u == usage["/h/v"] && bytes > 0 && u.bytes+surplus.bytes+bytes > maxBytes)
}
func noteUsage(z int64) {
	now := [3]int64{z, int64(usage["/h/u"].nodes), int64(usage["/h/v"].bytes)}
	if n := len(usages); n == 0 || usages[n-1][1] != now[1] || usages[n-1][2] != now[2] {
		usages = append(usages, now)
	}
}

// Nodes under a quota whose data either of two lost writes may have set, by their mzxid.
var vague = map[string]int64{}

func vagueNodes() (count int) {
	for p, z := range vague {
		if n := tree[p]; n != nil && n.mzxid == z {
			count++
		}
	}
	return
}
func checkUsage(q *Req) {
	if vagueNodes() == 0 && strings.HasSuffix(q.op.path, "_stats") && q.op.code == opGet {
		u := usage[q.op.path[16:20]]
		if tally["usages"]++; q.res.data != fmt.Sprintf("count=%d,bytes=%d", u.nodes, u.bytes) {
			complain("quota/usage", "%v should be %v", q, *u)
			for p, n := range tree {
				if *verbose > 10 && quotaOver(p) == u {
					fmt.Println("   ", p, n.mzxid, len(n.data), n.data)
				}
			}
		}
	}
}

// What the request should have got. A refusal may be true of any moment since it was sent and the request before it took effect.
func decide(q *Req) Res {
	sid, z := q.conn.sess.id, q.zxid
	want := apply(&q.op, sid, z)
	if same(&q.op, &want, &q.res) || q.op.code == opEphemerals {
		if want.err == eQuota {
			tally["quota-refusals"]++
		}
		return want
	}
	again := func() bool {
		rollBack()
		want = apply(&q.op, sid, z)
		return same(&q.op, &want, &q.res)
	}
	var open []*Req
	for _, w := range lostACLs {
		if w.took == 0 && w.after < z && w.before >= z && tree[w.op.path] != nil {
			open = append(open, w)
		}
	}
	for _, w := range open {
		for _, first := range open { // Two of them may have happened.
			if rollBack(); first != w && first.op.path == w.op.path {
				n := tree[w.op.path]
				old := *n
				apply(&first.op, first.conn.sess.id, z)
				apply(&w.op, w.conn.sess.id, z)
				if undo = nil; q.res.stat != nil && again() {
					first.took, w.took = z, z
					return want
				}
				rollBack()
				*n = old
			}
		}
		rollBack()
		n := tree[w.op.path]
		old := *n
		apply(&w.op, w.conn.sess.id, z)
		if undo = nil; again() {
			w.took = z
			tally["lost-acls-that-happened"]++
			return want
		}
		rollBack()
		*n = old
	}
	sent := below(told, q.sent)
	ordered := sent
	if q.place > 0 && q.conn.reqs[q.place-1].dated() {
		ordered = max(sent, q.conn.reqs[q.place-1].zxid)
	}
	defer func() { surplus, refusedStep = Usage{}, nil }()
	for most, bytes := 24*vagueNodes(), 0; bytes < 2*most; bytes++ {
		if surplus.bytes = bytes - most; again() {
			tally["judged-with-a-vague-usage"]++
			return want
		}
	}
	for _, since := range []int64{ordered, sent} {
		fits := false
		for i := len(usages) - 1; i >= 0 && !fits; i-- {
			rollBack()
			surplus = Usage{int(usages[i][1]) - usage["/h/u"].nodes, int(usages[i][2]) - usage["/h/v"].bytes}
			if fits = again() && len(effects) == 0; usages[i][0] <= since {
				break
			}
		}
		surplus = Usage{}
		steps := []*Op{&q.op}
		for i := range q.op.steps {
			steps = append(steps, &q.op.steps[i])
		}
		for _, o := range steps {
			if l := byWatch[watchKey{wRecursive, o.path}]; o.code == opRemoveAll && !fits && len(l) > 0 && changes[l[len(l)-1]].zxid > since {
				refusedStep = o
				fits = again()
			}
		}
		refusedStep = nil
		if fits && since == ordered {
			tally["refusals-of-an-earlier-moment"]++
			return want
		} else if fits {
			complain("ordered/refusal-ignores-the-request-before", "%v, after %v", q, q.conn.reqs[q.place-1])
			return want
		}
	}
	for surplus = (Usage{}); surplus.bytes < maxBytes && *quotas; surplus = (Usage{surplus.nodes + 1, surplus.bytes + 10}) {
		if again() && len(effects) == 0 {
			i := sort.Search(len(usages), func(i int) bool { return usages[i][0] > sent })
			complain("quota/refusal-of-no-moment", "%v; since %d the usage was %v", q, sent, usages[max(0, int64(i-1)):])
			return want
		}
	}
	surplus = Usage{}
	again()
	return want
}

func names(n *Node) (l []string) {
	for k := range n.kids {
		l = append(l, k)
	}
	sort.Strings(l)
	return
}

func apply(o *Op, sid, z int64) (s Res) {
	n := tree[o.path]
	lacks := func(n *Node, right int) bool { return n.denied&right != 0 && !sessions[sid].loggedIn }
	removes := o.code == opDelete || o.code == opTryRemove || o.code == opRemoveAll
	switch {
	case o.isCreate():
		up, p := tree[parent(o.path)], o.path
		if up == nil {
			return Res{err: eNoNode}
		} else if lacks(up, mayCreate) {
			return Res{err: eNoAuth}
		} else if o.arg == 2 || o.arg == 3 || o.arg == 6 {
			p += fmt.Sprintf("%010d", up.created)
		}
		if tree[p] != nil && o.code == opCreateIf {
			return Res{path: p}
		} else if tree[p] != nil {
			return Res{err: eExists}
		} else if up.owner != 0 {
			return Res{err: eEphemeralParent}
		} else if exceeds(p, 1, len(o.data)) {
			return Res{err: eQuota}
		}
		n = &Node{Stat: Stat{czxid: z, mzxid: z, pzxid: z}, data: o.data, kids: map[string]bool{}, kind: o.arg, ttl: o.ttl, denied: o.denied, padding: o.padding}
		if o.arg == 1 || o.arg == 3 {
			n.owner = sid
		}
		link2(p, n, z, evCreated)
		return Res{path: p, stat: n.stat()}
	case o.code == opMulti:
		for i := range o.steps {
			if s.steps = append(s.steps, apply(&o.steps[i], sid, z)); s.steps[i].err != 0 {
				rollBack()
				err := s.steps[i].err
				s.steps = make([]Res, len(o.steps))
				for j := i; j < len(o.steps); j++ {
					s.steps[j].err, err = err, eSkipped
				}
				break
			}
		}
	case o.code == opMultiRead:
		for i := range o.steps {
			s.steps = append(s.steps, apply(&o.steps[i], sid, z))
		}
	case o.code == opEphemerals:
		for p := range owned[sid] {
			if strings.HasPrefix(p, o.path) {
				s.list = append(s.list, p)
			}
		}
	case removes && tree[parent(o.path)] != nil && lacks(tree[parent(o.path)], mayDelete):
		s.err = eNoAuth
	case o == refusedStep:
		s.err = eNotEmpty
	case n == nil && (o.code == opTryRemove || o.code == opRemoveAll || o.code == opCheckNot):
	case n == nil:
		s.err = eNoNode
	case o.code == opSetACL:
		touch(n)
		n.denied, n.padding, n.aversion = o.denied, o.padding, n.aversion+1
		s.stat = n.stat()
		tally["acls-set"]++
	case o.code == opGetACL:
		s.count, s.stat = n.denied+32*n.padding, n.stat()
	case o.code == opSet && lacks(n, mayWrite), o.code != opSet && !removes && lacks(n, mayRead):
		s.err = eNoAuth
	case o.code == opCheckNot:
		if o.arg == -1 || o.arg == n.version {
			s.err = eExists
		}
	case o.code == opTryRemove && (len(n.kids) > 0 || o.arg != -1 && o.arg != n.version):
	case (o.code == opSet || o.code == opDelete || o.code == opCheck || o.code == opCheckStat) && o.arg != -1 && o.arg != n.version:
		s.err = eVersion
	case o.code == opCheckStat:
		w, is := o.stat, n.stat()
		for _, pair := range [][2]int64{{w.czxid, is.czxid}, {w.mzxid, is.mzxid}, {w.pzxid, is.pzxid}, {w.owner, is.owner},
			{int64(w.version), int64(is.version)}, {int64(w.cversion), int64(is.cversion)}, {int64(w.aversion), int64(is.aversion)},
			{int64(w.length), int64(is.length)}, {int64(w.children), int64(is.children)}} {
			if pair[0] != -1 && pair[0] != pair[1] {
				s.err = eVersion
			}
		}
	case o.code == opDelete && len(n.kids) > 0:
		s.err = eNotEmpty
	case o.code == opDelete || o.code == opTryRemove:
		link2(o.path, nil, z, evDeleted)
	case o.code == opRemoveAll:
		doomed := []string{o.path}
		for next := 0; next < len(doomed); {
			for end := len(doomed); next < end; next++ {
				if lacks(tree[doomed[next]], mayDelete) {
					return Res{err: eNoAuth}
				}
				for _, name := range names(tree[doomed[next]]) {
					doomed = append(doomed, doomed[next]+"/"+name)
				}
			}
			if len(doomed) > o.arg {
				return Res{err: eNotEmpty}
			}
		}
		place := map[string]int{} // The order within a level is the server's choice.
		for i, c := range witnessed[z] {
			if c.kind == evDeleted {
				place[c.path] = i
			}
		}
		sort.SliceStable(doomed, func(i, j int) bool {
			a, b := strings.Count(doomed[i], "/"), strings.Count(doomed[j], "/")
			return a > b || a == b && place[doomed[i]] < place[doomed[j]]
		})
		for _, p := range doomed {
			link2(p, nil, z, evDeleted)
		}
	case o.code == opSet && exceeds(o.path, 0, len(o.data)-len(n.data)):
		s.err = eQuota
	case o.code == opSet:
		touch(n)
		use(o.path, 0, len(o.data)-len(n.data))
		n.data, n.mzxid, n.version, n.mtime = o.data, z, n.version+1, 0
		effects = append(effects, Change{z, evData, o.path, 1, sightOf(o.path, n)})
		s.stat = n.stat()
	case o.code == opExists:
		s.stat = n.stat()
	case o.code == opGet:
		s.data, s.stat = n.data, n.stat()
	case o.code == opCount:
		s.count = count(o.path)
	case o.code == opChildren || o.code == opChildren2 || o.code == opFiltered && o.arg == 0:
		for k := range n.kids {
			s.list = append(s.list, k)
		}
		s.stat = n.stat()
	case o.code == opFiltered || o.code == opDetails:
		for _, name := range names(n) {
			kid := tree[o.path+"/"+name]
			if lacks(kid, mayRead) {
				return Res{err: eNoAuth}
			} else if o.arg == 0 || (o.arg == 2) == (kid.owner != 0) {
				if s.list = append(s.list, name); o.code == opDetails {
					s.steps = append(s.steps, Res{data: kid.data, stat: kid.stat()})
				}
			}
		}
		s.stat = n.stat()
	case o.code == opPage:
		for _, name := range names(n) {
			if name > o.data && len(s.list) == o.arg {
				s.count = 1
			} else if name > o.data {
				s.list = append(s.list, name)
			}
		}
		s.stat = n.stat()
	case o.code == opListAll:
		todo := []string{o.path}
		for i := 0; i < len(todo); i++ {
			for _, name := range names(tree[todo[i]]) {
				if p := todo[i] + "/" + name; len(todo) <= o.arg && !lacks(tree[p], mayRead) {
					todo = append(todo, p)
				}
			}
		}
		s.list = todo[1:]
	}
	return
}
