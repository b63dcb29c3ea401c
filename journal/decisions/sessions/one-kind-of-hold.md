# One kind of hold, earliest due first

2027-01-08 · current

## Problem

A cleanup deletes a dead session's ephemerals, and goes by their ACLs and their parent's. A client's write to that parent goes by its children. So each can abort
the other, and they cannot share a queue, since no lock may wait for another server. Two bugs had each brought a protocol of its own.

| | [A cleanup holds ACLs](../../bugs/watches/bug-cleanup-goes-by-a-replaced-acl.md) | [A request holds children](../../bugs/requests/bug-ending-sessions-starve-a-parents-writes.md) |
|---|---|---|
| Where | A table of its own | A key of the node |
| Placed | After one loss | After half a second of losses, counted by path for the whole loop |
| Removed, if its server dies | By the expirer, after 4 s | By whoever has waited for 1.5 s and five commits |
| Against starving the other side | Nothing, so a waiting `setACL` had to count as a loss in the other protocol | A rest between two holds |

A fifth class kept them from waiting for each other. And `ParentWriteTest.amongReapings` failed for one seed in 30: on disks where a commit takes 0.4 s, the half second of losses
came on top of the commits that any hold needs, and the write took over 3 s.

## Options

| Option | Verdict |
|---|---|
| Shorten the half second. | It is also the rest, which is all that lets cleanups through. |
| Deadlines in store time. | A request has none, and a serving loop does not keep that time. |
| **Order by the read version at which work first lost or waited.** | Versions are a clock that all servers share. This is *wait-die* without the dying. |

## Choice

There is one table (`Holds`), and one rule: work waits for the other side's holds that are due before it is. An expiry with no time to spare is due at once, so it waits for nobody and
everybody waits for it. Whoever has begun to wait is due from then on, so later holds do not concern it. That makes the rest needless, and a request places its hold at its first loss to a change of children.
A write among reapings now takes six commits at most: a loss, its mark, a loss at the owner, two while the hold and the reapings under way commit, and its own.

Three timing constants and the map of losses are gone. It costs two things.

- A hold whose server has died is removed only by the expirer. A close or a reaping under that parent can so wait 4 s in place of about 2. An expiry still waits only while it has time.
- A cleanup's hold has the key that it had, so servers of 0.3 honour it, and their own count as due at once. A request's hold has a new key. So while both versions run, a write to a parent whose
  children keep going may wait for a gap between the other version's cleanups. No lock and no answer depends on that.

## Wrong guesses

The first version's waiters gave up at random. They asked for eight rows and took a short page for an empty one. The old protocol asked for one row, and so had never met that.
