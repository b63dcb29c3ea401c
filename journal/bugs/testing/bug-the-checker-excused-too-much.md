# The checker excused too much

2027-01-05 · current

The simulator passed 100,000 seeds on code with dozens of bugs. Part of the reason was what the checker let pass.

| It excused | Now |
|---|---|
| Any gap between acknowledged writes stopped the cleanup's clock, so slow disks and hung servers excused a late cleanup. | A gap counts only under a fault of the store or of every server, and for 3 s after it. |
| Any cut or hung loop, anywhere, could hold up every session's heartbeat. | Only a cut between a client and its own server can, and only a frame that was not answered. |
| A cleanup was timed only by requests that happened to look at the dead client's nodes. | Any request that precedes the delete in the order of zxids times it, if the run is undisturbed. |
| A live client that was never answered could expire. | A frame that reached a working server in time counts as a heartbeat, and so does a handshake that was turned away. |
| A request could starve. | It must be answered within 10 s of its turn, while its server works. |
| A system error was only counted. | It breaks `service`. `CONNECTIONLOSS` passes if nothing is served after it, since it is then a way to hang up. |
| `--connect` gave every cleanup the longest freeze and 2 s more, and missed late events. | Only an unanswered last frame gets the freeze. So does an event, once. |
| A gap in a connection's writes showed only in a set without a version. | It shows in any set, delete or create that nothing can have refused. |
| Any event could be withheld while an ACL was in doubt. | Only if one of the ACLs in question is another user's. |

Each fault now says in the history what it touches (`Reach`), and all excuses for time are in one class (`Excuses`). The tests are `ServiceTest`, and new stories in
`SessionPromisesTest`, `WatchPromisesTest`, `TreePromisesTest` and `AccessTest`.

## What is still excused

**On real processes, a gap of over a second,** and one of over half a second under any fault that does more than slow a disk or a link. On a shared machine a neighbour can stall
a disk or the recorder, and the history cannot tell that from a hung server. A check that can fail without a bug is soon ignored, so `chaos` is strict about gaps only with `--undisturbed`.
The same goes for timing a cleanup by unrelated requests, which found T + 4.0 s in a run with two clusters on four cores. The simulator is always strict. `service` goes by the writes that the same server acknowledged meanwhile, and so needs no such switch.

**Fifteen seconds for the store to recover on slow hardware.** We first allowed 3 s everywhere, and seed 104 failed: a lone node whose syncs took 411 ms needed 7.8 s to restart. That is an outage.
The allowance is wider than that reason. It follows any fault of the store, even of one node in three, that ends during any fault with no `Reach`, and those include slow links, watch churn and repeated batches.
It only excuses time in which no write was acknowledged, but a hang of up to 15 s there passes. To narrow it, a history must say which faults slow the disks.

## Faults that meet

`simulate --pile-ups` and `chaos --pile-ups` make unequal slow disks, backlogs, reconnects and lost racks come together. The simulator adds single connections that are stuck or narrow, and timeouts of up to 20 s.
They are options so that a seed without them draws what it always did.

**Attempts to break it.** In sixteen real histories with CI's schedules, at loads of up to 230, `service` was far from a false alarm. No request waited over 2.6 s of the 10 that it allows. Of some 850 expired sessions,
none had turned to a working server before its timeout was up, let alone half a second before.
