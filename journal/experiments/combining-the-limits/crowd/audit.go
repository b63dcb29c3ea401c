// Checks every frame as it comes. A set of /a/N raises its version by one, so a read says exactly how many events are due before it.
package main

import (
	"fmt"
	"math/rand"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
)

const audited = 50

var (
	told    [audited]atomic.Int64 // the highest version that any session has been told
	zxidOf  sync.Map              // by znode and version
	wrongs  atomic.Int64
	doctor  = os.Getenv("DOCTOR") // "drop" spoils the events, to test the checks
	checked atomic.Int64
)

type audit struct {
	newest, floor int64         // of all events, and of this connection's frames
	hasBase       [audited]bool // a listener has read it once
	due           [audited]int  // and must read this version next
	held          [audited]int  // one more than the version at which a one-shot watch was set
	distinct      int
}

func (s *session) wrong(format string, a ...any) {
	if s.g.add("wrong", 1); wrongs.Add(1) < 12 {
		say("WRONG %s 0 %d %s | %s", s.g.name, s.no, fmt.Sprintf(format, a...), strings.Join(s.story, " | "))
	}
}

func auditNo(path string) int {
	if strings.HasPrefix(path, "/a/") {
		n, _ := strconv.Atoi(path[3:])
		return n
	}
	return -1
}

func (s *session) checkEvent(path []byte, zxid int64) {
	a := &s.audit
	if zxid < a.floor {
		s.wrong("event for %s at %x after %x", path, zxid, a.floor)
	}
	a.floor = zxid
	if !s.listens {
		return
	}
	isNew := zxid > a.newest || zxid == a.newest && s.newestConn == s.conns
	if zxid > a.newest {
		a.newest, s.newestConn = zxid, s.conns
	}
	if !isNew {
		s.repeats++
	} else if a.distinct++; len(path) > 3 && path[1] == 'a' {
		if a.due[auditNo(string(path))]++; doctor == "drop" && rand.Intn(1000) == 0 {
			a.due[auditNo(string(path))]--
		}
	}
}

func (s *session) checkOneShot(path string, zxid int64, fired int) {
	if n := auditNo(path); !s.listens && fired == 0 {
		s.wrong("event for %s at %x without a watch", path, zxid)
	} else if !s.listens && n >= 0 {
		if first, ok := zxidOf.Load([2]int{n, s.audit.held[n]}); ok && first.(int64) != zxid {
			s.wrong("event for %s at %x, but version %d has %x", path, zxid, s.audit.held[n], first)
		}
		s.audit.held[n] = 0
	}
}

func (s *session) auditJob(writes bool, end func(int, []byte)) {
	n := rand.Intn(audited)
	path, known := "/a/"+strconv.Itoa(n), int(told[n].Load())
	r := read(opExists, path, noWatch)
	if writes {
		r = set(path, "x")
	} else if !s.listens && rand.Intn(2) == 0 {
		r = read(opExists, path, onData)
	}
	s.ask(r, func(err int, b []byte) {
		if err == 0 {
			a, version, mzxid := &s.audit, intAt(b, 32), int64(be.Uint64(b[8:]))
			checked.Add(1)
			if was, _ := zxidOf.LoadOrStore([2]int{n, version}, mzxid); was.(int64) != mzxid || mzxid > s.zxid {
				s.wrong("%s version %d has %x and %x", path, version, was, mzxid)
			}
			if version < known || writes && version == known {
				s.wrong("%s is stale: %d after %d", path, version, known)
			}
			for old := told[n].Load(); int64(version) > old && !told[n].CompareAndSwap(old, int64(version)); old = told[n].Load() {
			}
			if s.listens && a.hasBase[n] && a.due[n] != version {
				s.wrong("%s has version %d at %x, but the events say %d", path, version, s.zxid, a.due[n])
			}
			if a.held[n] != 0 && version >= a.held[n] {
				s.wrong("%s has version %d at %x, and the watch from %d has not fired", path, version, s.zxid, a.held[n]-1)
			}
			a.hasBase[n], a.due[n] = s.g.options["listen"] == "/a" || s.g.options["listen"] == "/", version
			if r.watch != noWatch {
				a.held[n] = version + 1
			}
		}
		end(err, b)
	})
}

// After a read by each, prints how many sessions have had how many different events.
func tally(g *group) {
	var mu sync.Mutex
	counts, repeats := map[int]int{}, 0
	each(len(g.sessions), 5000, func(i int) {
		s := g.sessions[i]
		s.all(read(opExists, "/", noWatch))
		mu.Lock()
		if !s.over {
			counts[s.audit.distinct]++
			repeats += s.repeats
		}
		mu.Unlock()
	})
	say("TALLY %s 0 %.200s repeats %d, replies checked %d", g.name, fmt.Sprint(counts), repeats, checked.Load())
}
