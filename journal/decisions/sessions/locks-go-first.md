# Locks go first

2027-01-05 · current

## Problem

An independent check of `c05ab9a` gave us two ways to make a dead client's locks outlast the promised 5 s. When 3,000 sessions with 20
ephemerals and 1,000 watches each died together, the last lock went 7.6 to 13.4 s after the timeout. Each session's watches were removed in
the transaction that deleted its locks, so 60,000 deletes waited behind three million removals. And clients that added and dropped a
persistent watch on `/` a hundred times a second kept 2,000 ephemerals alive for 30 s, because every write conflicts with a new
[persistent watch](../watches/standing-watches.md) above it.

## Options

For the watches, we could remove them right after each session's locks, or leave them for later. The first still puts them ahead of
other sessions' locks, so we built only the second.

For the aborts there were three ways, weighed on paper.

| option | why, or why not |
|---|---|
| Limit how often a client may add a watch | Sessions are free, so the limit would have to be global, and would hurt honest clients after a restart. |
| Keep a watch's notice up for a while after its last subscriber | That stops churn on one path. But each doomed node's own path is another, so 2,000 nodes give an attacker 40 s. |
| **Let a transaction that keeps failing depend on no watch** | It logs each change for every persistent watch that could exist: two more than the path's depth. |

## Choice

Ending a session deletes its ephemerals, and its watches too only if they are fewer than 31. Otherwise it leaves a marker in the expiry
index. A cleaner removes such watches 250 at a time, at most four transactions at once, no sooner than 1.5 s later and never while
it has a session to end.

A transaction's third attempt already ignored one-time watches, by logging to their shared history. If a persistent watch has been added in the last ten
seconds, it now ignores those too. That goes for clients' writes as well, which the same churn could starve.

We then listed everything else that a cleanup conflicts on, and found one more that a client controls. Deleting a dead session's nodes
one by one aborts the step that holds all the others: in a test, 892 of 1,000 were left at the deadline. From its fifth attempt a step
is now halved each time.

We then ran both cases on real processes (`af1db91`: three store nodes, three servers, a busy shared machine, one run each). The rack's 60,000 ephemerals were
gone 3.1 s after the timeout. The 2,000 under churn of 95 watches a second were gone after 2.4 s.

## One conflict, and restarts

Seed 2521 of `319fc49` still broke the promise, by 1.1 s. The only server restarted twice while strangers kept adding watches, and each commit of a
cleanup took 150 ms. We traced that run, and found three causes.

| cause | measured in that run | choice |
|---|---|---|
| Each of three rounds of steps waited for its third attempt. | 0.9 s after the last restart | After its first conflict, every step of an ending ignores all watches. |
| A new server knew the ages of stamps only as they had last been published, which was with a claim. | About 1 s, besides the time it was down | They are published about three times a second, in a commit of their own. |
| A new server waited for its dead predecessor's claims to lapse, and then took three slices a tick. | 1.6 s | It scans every slice at once, as if the claims that it finds were its own. |

We weighed on paper letting every cleanup ignore watches from its first attempt, so that they could not delay it at all. But each delete would then
write to the history of six watches or more, and twice to the feed that every server reads. A lost rack would pay that 60,000 times, at the worst moment, and
so would each clean close. One commit is the cheaper loss. Nor can a delete ever ignore another delete of the same node, since the parent's count must fall only once.

With 10,000 locks and a watch added before every commit, `CleanupTest` counted 5 to 7 aborted attempts, and now counts one. In `RestartingServerTest` a server that
kept restarting let a lock outlast its timeout by over 6 s, and now keeps the promise.

## Wrong guesses

- We expected big values written to the lock itself to be a third way, and wrote the test. It passed: that had been dealt with.
- Our first test of churn passed too, since removing a watch does not end its subscription at once. Only closing the session does.
- The simulator's first churn fault made every cleanup take 150 ms. With the store's table of conflicts shrunk to 256 entries, no such
  transaction can commit, with or without churn. It now slows cleanups only over the model store, whose conflicts are exact.
- We blamed seed 2521 on the churn. That was the smallest of its three causes, and mending it alone would not have been enough.
- We first let the ticks carry the ages. A server that woke from a pause then replaced the others' ages with its own, before it had read theirs, and so took
  stale frames for fresh. The publication now conflicts with any that its author has not seen.
