// Judges each session's events.
package main

import (
	"container/heap"
	"fmt"
	"math"
	"sort"
)

// A watch that a client holds, and the change that it is owed next.
type held struct {
	watchKey
	due     int
	since   int64
	again   bool // set again while its event may have been on its way
	dead    bool
	wasMute bool // so the client may hold it in two of its lists
	mute    bool // an ACL may have kept its event from the client, which still holds it
}
type dueHeap []*held

func (h dueHeap) Len() int            { return len(h) }
func (h dueHeap) Less(i, j int) bool  { return h[i].due < h[j].due }
func (h dueHeap) Swap(i, j int)       { h[i], h[j] = h[j], h[i] }
func (h *dueHeap) Push(x interface{}) { *h = append(*h, x.(*held)) }
func (h *dueHeap) Pop() interface{}   { x := (*h)[len(*h)-1]; *h = (*h)[:len(*h)-1]; return x }

func checkWatches(s *Sess) {
	watches, queue := map[watchKey]*held{}, &dueHeap{}
	arm := func(k watchKey, from int, since int64) {
		w, l := &held{watchKey: k, due: math.MaxInt, since: since}, byWatch[k]
		i := sort.SearchInts(l, from)
		for !s.loggedIn && k.kind >= wPersistent && i < len(l) && changes[l[i]].sight == hidden {
			i++
		}
		if i < len(l) {
			w.due = l[i]
			heap.Push(queue, w)
		}
		watches[k] = w
	}
	drop := func(k watchKey) bool {
		w := watches[k]
		if w != nil {
			w.dead = true
			delete(watches, k)
		}
		return w != nil
	}
	slot := func(k int) int { return []int{wData, wData, wChild, wPersistent, wRecursive}[k] }
	var replied int64
	var previous *Conn
	for _, c := range s.conns {
		if c.welcome == 0 || c.refused {
			continue
		}
		if c.drops {
			watches, queue = map[watchKey]*held{}, &dueHeap{}
		}
		for k, w := range watches { // These are owed every event since the last reply, even those that they have had.
			if k.kind >= wPersistent && c.seen >= w.since {
				w.dead = true
				arm(k, firstAfter(c.seen), w.since)
			}
		}
		if *drains && previous != nil && previous.wasHungUpOn() {
			tally["drained-connections"]++
		}
		sent := map[int]int{}
		// Every change before this one should have been told by now.
		owed := func(before int, f Frame) {
			for queue.Len() > 0 && ((*queue)[0].dead || (*queue)[0].due < before) {
				if w := heap.Pop(queue).(*held); !w.dead && !s.loggedIn && changes[w.due].sight != visible {
					if tally["events-withheld"]++; w.kind >= wPersistent {
						arm(w.watchKey, w.due+1, w.since)
					} else {
						w.again, w.mute = true, true
					}
				} else if !w.dead {
					complain(fmt.Sprintf("event-first/missed-%s", []string{"data", "", "child", "persistent", "recursive"}[w.kind]), "%x %s conn %d: %v since %d was owed %v (%s) before the frame of %s with zxid %d", s.id, s.role, c.id, w.watchKey, w.since, changes[w.due], at(latest(changes[w.due].zxid)), at(f.t), f.zxid)
					if w.kind >= wPersistent {
						arm(w.watchKey, before, w.since)
					} else {
						w.again = true
					}
				}
			}
		}
		for _, f := range c.frames {
			if q := f.req; f.zxid > horizon {
				return
			} else if q != nil && q.dated() {
				owed(firstAfter(f.zxid), f)
				replied = f.zxid
				set := func(o *Op, err int) {
					if k := setBy(o, err); k >= 0 {
						if w := watches[watchKey{slot(k), o.path}]; w == nil || w.mute {
							arm(watchKey{slot(k), o.path}, firstAfter(f.zxid), f.zxid)
							watches[watchKey{slot(k), o.path}].wasMute = w != nil
						}
					}
				}
				for i := 0; i < len(q.res.steps) && s.role == "keeper" && q.op.code == opMultiRead; i++ {
					set(&q.op.steps[i], q.res.steps[i].err)
				}
				if set(&q.op, q.res.err); q.op.code == opRemoveWatch || q.op.code == opCheckWatch {
					has, mute := false, false
					for _, k := range namedBy(q.op.arg) {
						mute = mute || watches[watchKey{slot(k), q.op.path}] != nil && watches[watchKey{slot(k), q.op.path}].mute
						has = has || watches[watchKey{slot(k), q.op.path}] != nil
						if q.op.code == opRemoveWatch && q.res.err == 0 {
							drop(watchKey{slot(k), q.op.path})
						}
					}
					if has != (q.res.err == 0) && !mute && !q.refusedWith(-7) && !q.refusedWith(-1) {
						complain(fmt.Sprint("watches/check-says-", !has), "%s %v", s.role, q)
					}
				}
			} else if f.kind != 0 {
				tally["events"]++
				i := firstAfter(f.zxid - 1)
				for i < len(changes) && changes[i].zxid == f.zxid && (changes[i].kind != f.kind || changes[i].path != f.path) {
					i++
				}
				inferred := false // from the node, for a watch whose event was withheld
				for _, k := range firedBy(f.kind) {
					if w := watches[watchKey{slot(k), f.path}]; w != nil && previous != nil && !s.loggedIn {
						inferred = inferred || w.mute || w.wasMute || w.due < len(changes) && changes[w.due].sight != visible
					}
				}
				exists := i < len(changes) && changes[i].zxid == f.zxid
				if exists && !s.loggedIn && changes[i].sight == hidden && !inferred {
					complain("events/acl-passed", "%x conn %d at %s: %v", s.id, c.id, at(f.t), changes[i])
				}
				if !exists || inferred && (f.zxid <= replied || changes[i].sight == hidden) {
					if inferred {
						tally["events-inferred"]++
					} else {
						complain("events/no-such-change", "%x conn %d at %s: %d %s %d", s.id, c.id, at(f.t), f.kind, f.path, f.zxid)
					}
					for _, k := range firedBy(f.kind) {
						drop(watchKey{slot(k), f.path})
					}
					continue
				}
				if sent[i]++; sent[i] > changes[i].times {
					complain("events/twice-on-a-connection", "%x conn %d at %s: %v", s.id, c.id, at(f.t), changes[i])
					continue
				}
				// The watch may have been set again by a read whose reply was lost.
				for _, k := range firedBy(f.kind) {
					if w := watches[watchKey{slot(k), f.path}]; w != nil && w.due < i && previous != nil && setAgain(s, w) {
						tally["events-excused-as-set-again"]++
						w.dead, w.again = true, true
					}
				}
				for _, w := range *queue {
					if !w.dead && w.due < i && w.kind < wPersistent && previous != nil && setAgain(s, w) {
						w.dead, w.again = true, true
					}
					if (*queue)[0].due >= i {
						break
					}
				}
				owed(i, f)
				wanted, repeat := false, false
				for _, k := range firedBy(f.kind) {
					if w := watches[watchKey{slot(k), f.path}]; w != nil {
						if tally["one-shot-events"]++; previous != nil && latest(f.zxid) < c.welcome {
							tally["one-shot-events-made-up-for"]++
						}
						if wanted = true; w.due != i && !w.again {
							complain("events/not-the-first-change", "%x conn %d at %s: %v for %v since %d", s.id, c.id, at(f.t), changes[i], w.watchKey, w.since)
						}
						drop(w.watchKey)
					}
				}
				concerned := []watchKey{{wPersistent, f.path}}
				for p := f.path; p != "/" && f.kind != evChildren; p = parent(p) {
					concerned = append(concerned, watchKey{wRecursive, p})
				}
				for _, k := range concerned {
					if w := watches[k]; w != nil && w.due == i {
						wanted, w.dead = true, true
						if tally["persistent-events"]++; previous != nil && latest(f.zxid) < c.welcome {
							tally["persistent-events-made-up-for"]++
						}
						arm(k, i+1, w.since)
					} else if w != nil && f.zxid > w.since {
						repeat = true
					}
				}
				if !wanted && repeat && sent[i] == 1 && f.zxid > replied {
					if tally["persistent-repeats"]++; *drains && previous.wasHungUpOn() && c.welcome-previous.shut < 2e9 && sent[-1] == 0 {
						sent[-1]++
						complain("drain/event-repeated", "%x %s T=%d: %v; %v; %v", s.id, s.role, s.timeout/1e6, changes[i], previous, c)
					}
				} else if !wanted && !(repeat && sent[i] > 1) {
					complain(map[bool]string{false: "events/unasked-or-repeated", true: "events/repeated-to-a-late-lister"}[s.listsLate], "%x %s conn %d at %s: %v, last reply %d", s.id, s.role, c.id, at(f.t), changes[i], replied)
				}
			}
		}
		previous = c
	}
}

func setAgain(s *Sess, w *held) bool {
	for _, c := range s.conns {
		for _, q := range c.reqs[c.replied:] {
			if q.op.watch && q.op.path == w.path && (setBy(&q.op, 0) == wChild) == (w.kind == wChild) && below(told, c.shut+1e9) > w.since {
				return true
			}
		}
	}
	return false
}
