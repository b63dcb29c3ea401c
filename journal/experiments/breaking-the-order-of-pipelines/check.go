// Judges the record. Each value and each job's name says which request wrote it.
package main

import (
	"fmt"
	"math"
	"os"
	"sort"
	"strings"
)

var complaints = map[string]int{}

func complain(kind string, about ...interface{}) {
	statsMu.Lock()
	defer statsMu.Unlock()
	if complaints[kind]++; complaints[kind] <= 3 {
		fmt.Println("BROKEN", kind, about)
	}
}
func (c *Call) String() string {
	text := fmt.Sprintf("<session %d conn %d xid %d sent %d got %d zxid %d %s", c.session.no, c.conn, c.xid, c.sent/1e6, c.got/1e6, c.zxid, c.event)
	for _, s := range c.steps {
		text += fmt.Sprintf(" op%d(%s %s %d)=%d %q v%d m%d", s.code, s.path, s.id, s.arg, s.err, s.value, s.version, s.mzxid)
	}
	return text + ">"
}

// Change is a set of a znode, or a job's creation under a queue, which then counts as its version.
type Change struct {
	zxid    int64
	version int
	by      *Call
}

var (
	changes = map[string][]Change{}
	took    = map[*Call]int64{}
)

func tookEffect(c *Call, zxid int64) {
	if was := took[c]; was != 0 && was != zxid || c.got != 0 && (c.zxid != zxid || c.steps[0].err != 0) {
		complain("twice-or-though-refused", c, was, zxid)
	}
	took[c] = zxid
}
func after(path string, zxid int64) int {
	return sort.Search(len(changes[path]), func(i int) bool { return changes[path][i].zxid > zxid })
}

func check(sessions []*Session) {
	last, writes, answered := sessions[0], map[string]*Step{}, []*Call{}
	for i := 0; i < *hot; i++ {
		last.insist(Step{code: get, path: key(i)})
	}
	for _, s := range sessions {
		if s.expired {
			complain("live-session-expired", s.no)
		}
		for _, c := range s.calls {
			for _, step := range c.steps {
				writes[step.id] = step
			}
			if c.got != 0 {
				answered = append(answered, c)
			}
		}
	}
	checkQueues(last, writes, sessions)
	for _, c := range answered {
		for _, s := range c.steps {
			if s.err != 0 && s.err != -103 && s.err != -2 {
				tally[fmt.Sprint("error", s.err)]++
			} else if s.err == 0 && s.code == set {
				tookEffect(c, s.mzxid)
				changes[s.path] = append(changes[s.path], Change{s.mzxid, s.version, c})
			} else if w := writes[s.value]; s.err == 0 && s.code == get && s.version > 0 {
				if w == nil || w.path != s.path || w.call.sent > c.got {
					complain("value-from-nowhere", c)
					continue
				}
				tookEffect(w.call, s.mzxid)
				changes[s.path] = append(changes[s.path], Change{s.mzxid, s.version, w.call})
			}
		}
	}
	checkVersions(checkConnections(sessions))
	checkReads(answered)
	for _, s := range sessions {
		checkEvents(s)
	}
	fmt.Println("replies", len(answered), tally, "complaints", complaints)
	os.Exit(int(math.Min(1, float64(len(complaints)))))
}

// No job is deleted, so the last listing is the whole truth about creates.
func checkQueues(last *Session, writes map[string]*Step, sessions []*Session) {
	listed := map[string]bool{}
	for i := 0; i < *queues; i++ {
		names := last.insist(Step{code: list, path: queue(i)}).names
		sort.Slice(names, func(a, b int) bool { return names[a][len(names[a])-10:] < names[b][len(names[b])-10:] })
		if *doctor == "twice" {
			names = append(names, names[0])
		} else if *doctor == "name" {
			names[3], names[4] = names[4], names[3]
		} else if *doctor == "gap" {
			names = names[1:]
		}
		for n, name := range names {
			id, number, _ := strings.Cut(name, "-")
			w, path := writes[id], queue(i)+"/"+name
			if listed[id] || w.call.got != 0 && w.value != path || n > 0 && strings.HasSuffix(names[n-1], number) {
				complain("job-twice-or-misnamed", path, w.call)
			}
			if listed[id] = true; w.call.got == 0 {
				w.czxid = last.insist(Step{code: exists, path: path}).czxid
			}
			if tookEffect(w.call, w.czxid); n > 0 && w.czxid <= changes[queue(i)][n-1].zxid {
				complain("names-fall", path, w.call)
			}
			changes[queue(i)] = append(changes[queue(i)], Change{w.czxid, n + 1, w.call})
			tally["jobs"]++
		}
	}
	for id, w := range writes {
		if w.code == create && !listed[id] && w.call.got != 0 && w.err == 0 {
			complain("job-lost", w.call)
		}
	}
}

// Returns how many sets of each znode may have taken effect unseen.
func checkConnections(sessions []*Session) map[string]int {
	unseen := map[string]int{}
	for _, s := range sessions {
		var floor int64
		var missing *Call
		for _, c := range s.calls {
			if missing != nil && missing.conn != c.conn {
				missing = nil
			}
			zxid, makesJob := took[c], len(c.steps) > 1 || c.steps[0].code == create
			if c.got != 0 {
				zxid = c.zxid
			} else if c.isWrite() && zxid != 0 {
				tally["unanswered-but-done"]++
			} else if c.isWrite() {
				tally["unanswered"]++
			}
			if zxid != 0 && (zxid < floor || zxid == floor && c.isWrite() || missing != nil) {
				complain("out-of-order", c, zxid, floor, missing)
			}
			if zxid != 0 {
				floor = zxid
			} else if makesJob && c.steps[0].arg != -1 && len(c.steps) > 1 {
				continue // It may have been refused.
			} else if makesJob {
				missing = c
			}
			for _, step := range c.steps {
				if c.got == 0 && step.code == set && missing == nil {
					unseen[step.path]++
				}
			}
		}
	}
	return unseen
}

func checkVersions(unseen map[string]int) {
	for path, all := range changes {
		sort.SliceStable(all, func(a, b int) bool { return all[a].zxid < all[b].zxid })
		kept, before := []Change{}, Change{}
		for _, change := range all {
			if change == before {
				continue
			}
			if unseen[path] -= change.version - before.version - 1; change.version <= before.version || unseen[path] < 0 {
				complain("versions", path, before, change)
				unseen[path] = 0
			}
			if s := change.by.steps[0]; s.code == set && s.path == path && s.arg != -1 && s.arg != change.version-1 {
				complain("condition-ignored", change)
			}
			kept, before = append(kept, change), change
		}
		changes[path] = kept
	}
}

// A read shows the state at its zxid, and all that anybody had been told before it was sent.
func checkReads(answered []*Call) {
	sort.Slice(answered, func(a, b int) bool { return answered[a].got < answered[b].got })
	told := make([]int64, len(answered)+1)
	for i, c := range answered {
		if told[i+1] = told[i]; c.zxid > told[i] {
			told[i+1] = c.zxid
		}
	}
	for _, c := range answered {
		s, known := c.steps[0], told[sort.Search(len(answered), func(i int) bool { return answered[i].got >= c.sent })]
		at, mzxid, version := after(s.path, c.zxid), s.mzxid, s.version
		if s.code == exists {
			mzxid, version = s.pzxid, s.children
		}
		if *doctor == "stale" && s.code == get && at > 1 {
			c.zxid, at = changes[s.path][0].zxid, 1
			mzxid, version = c.zxid, changes[s.path][0].version
		}
		if c.isWrite() && c.zxid <= known {
			complain("write-in-the-past", c, known)
		} else if s.err == -103 && at > 0 && at < len(changes[s.path]) && changes[s.path][at-1].version == s.arg && changes[s.path][at].version == s.arg+1 {
			complain("false-refusal", c)
		} else if s.err != 0 || s.code != get && s.code != exists {
			continue
		} else if at == 0 && version != 0 || at > 0 && (changes[s.path][at-1].zxid != mzxid || changes[s.path][at-1].version != version) {
			complain("wrong-at-its-zxid", c)
		} else if after(s.path, known) > at {
			complain("stale", c, known)
		}
	}
}

func checkEvents(s *Session) {
	type watch struct{ since, due int64 }
	watches, floor, conn := map[string]watch{}, int64(0), 0
	for _, f := range s.frames {
		if f.zxid < floor && f.conn == conn {
			complain("zxid-fell", f, floor)
		}
		if floor, conn = f.zxid, f.conn; f.event != "" && *doctor != "event" {
			if w, isSet := watches[f.event]; !isSet || f.zxid <= w.since || f.zxid > w.due {
				complain("wrong-event", f, w)
			}
			delete(watches, f.event)
			tally["events"]++
		} else if f.event == "" {
			for path, w := range watches {
				if w.due <= f.zxid {
					complain("event-late", path, w, f)
					delete(watches, path)
				}
			}
			if step := f.steps[0]; step.code == get && step.arg == 1 && step.err == 0 && watches[step.path].since == 0 {
				w := watch{f.zxid, math.MaxInt64}
				if next := after(step.path, f.zxid); next < len(changes[step.path]) {
					w.due = changes[step.path][next].zxid
				}
				watches[step.path] = w
			}
		}
	}
}
