// Finds out which unanswered writes happened.
package main

import (
	"strings"
)

// Changes that no reply names are a lost write's, the end of a session, or the reaping of a node.
func explain(z int64, saw []Change, open, all []*Req) {
	var best *Req
	fits := 0
	try := func(q *Req) (ok, shown bool) {
		if q.op.steps == nil && !strings.HasPrefix(saw[0].path, q.op.path) {
			return
		}
		defer rollBack()
		if apply(&q.op, q.conn.sess.id, z); !alike(fold(effects, false), saw) {
			return
		}
		return agrees(q, z)
	}
	urgency := func(q *Req) [3]int64 {
		u := [3]int64{1, q.before, int64(q.place)}
		if q.op.steps != nil || q.op.arg != -1 && !q.op.isCreate() {
			u[0] = 0
		}
		if q.conn.sess.gone != 0 {
			u[0] = 2
		}
		return u
	}
	for _, q := range open {
		if ok, shown := try(q); ok {
			q.fitted = true
			if fits++; shown {
				best, fits, q.pinned = q, 1, true
				break
			} else if best == nil {
				best = q
			} else if q.conn == best.conn {
				if q.place < best.place {
					best = q
				}
			} else if a, b := urgency(q), urgency(best); a[0] < b[0] || a[0] == b[0] && (a[1] < b[1] || a[1] == b[1] && a[2] < b[2]) {
				best = q
			}
		}
	}
	natural := true
	for _, c := range saw {
		n := tree[c.path]
		natural = natural && c.kind == evDeleted && n != nil && n.kind != 0 && n.kind != 2
	}
	for _, w := range lostACLs { // A lost setACL may have let a lost write through.
		if best == nil && !natural && w.took == 0 && w.after < z && w.before >= z && tree[w.op.path] != nil {
			n := tree[w.op.path]
			old := *n
			apply(&w.op, w.conn.sess.id, z)
			undo = nil
			for _, q := range open {
				if ok, _ := try(q); ok && best == nil {
					best, w.took, q.fitted = q, z, true
				}
			}
			if best == nil {
				*n = old
			}
		}
	}
	if best == nil && !natural {
		for _, q := range all {
			if ok, _ := try(q); ok && (best == nil || q.sent > best.sent) {
				best = q
			}
		}
		complain("durable/write-from-nowhere", "at %d (%s) %v; the nearest is %v", z, at(latest(z)), saw, best)
	}
	if best != nil {
		apply(&best.op, best.conn.sess.id, z)
		best.took, best.certain = z, fits == 1 && !natural && (best.pinned || strings.HasPrefix(saw[0].path, "/h/m/") || strings.HasPrefix(saw[0].path, "/h/q/") || strings.HasPrefix(saw[0].path, "/h/storm/"))
		if g := best.conn.sess.gone; g != 0 && best.certain {
			complain("final/write-after-end", "%v at %d, ended at %d", best, z, g)
		}
		for _, e := range effects {
			if fits > 1 && quotaOver(e.path) != nil && e.kind != evChildren {
				vague[e.path] = z
			}
			if n := tree[e.path]; n != nil && e.kind == evCreated {
				_, known := owners[pin{e.path, z}]
				n.uncertain = !known && (strings.HasPrefix(e.path, "/h/t/") || quotaOver(e.path) != nil)
			}
		}
	} else if natural {
		for _, c := range saw {
			n := tree[c.path]
			if s := sessions[n.owner]; n.owner != 0 && !n.uncertain {
				if s.goneLast = z; s.gone == 0 {
					s.gone = z
				}
			} else if tally["reaped"]++; len(n.kids) > 0 || n.kind == 4 && n.created == 0 {
				complain("containers", "%s went at %d with %d children, of %d ever", c.path, z, len(n.kids), n.created)
			} else if since, ok := idleSince[c.path]; ok && n.kind == 4 && latest(z)-earliest(since) < 3e9 {
				complain("containers/early", "%s was emptied after %s and gone by %s", c.path, at(earliest(since)), at(latest(z)))
			} else if n.ttl > 0 && latest(z)-earliest(n.mzxid) < n.ttl*1e6 {
				complain("ttl/early", "%s was set after %s and gone by %s", c.path, at(earliest(n.mzxid)), at(latest(z)))
			}
			link2(c.path, nil, z, evDeleted)
		}
	}
	commit()
}
