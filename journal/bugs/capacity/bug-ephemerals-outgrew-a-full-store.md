# Ephemerals outgrew a full store, and a replaced node could not catch up

2027-01-10 · current

**Found by** a model, testing 0.5 on real processes under stress.

**How it showed.** In a full store with `store.memory=128m`, 900 sessions each made 16 ephemerals of 1.9 kB. None was refused, and the data reached 1.46 times the mark. A node with an empty disk then never finished copying.

**Cause.** [The reserve](../../decisions/capacity/a-full-store-still-coordinates.md) bounded ephemerals by session, and past the second mark by rate, but not in all. A node copies no more than 1.36 times its mark.

| Option | Verdict |
|---|---|
| Let a replica take back whatever its peers hold. | 1.36 times the mark is 95% of its pages. The peers were past `store.memory`, and would have gone on until they were killed. |
| Refuse all ephemerals past the second mark. | Locks would stop, and a fast flood gets there in a second. |
| A third mark in the store. | It needs another flag in the contract, and at that mark locks stop all the same. |
| A purse of bytes on each server. | An ephemeral is made on one server and expires on another, so it would leak. |
| Only small ephemerals. | That helps fourfold, but 60,000 sessions could still add 700 MB. |
| **Only small ones, and a bound on how many the cluster gains, by the store's own count.** | Chosen. |

**Fix.** Past the second mark an ephemeral's path, data and ACL may take 512 bytes. The store already counts all ephemerals exactly. Each server notes that count when it first finds the store so full, and admits more only until it has risen by 4,096.
The subtree that grew gets half of that. A flood can use it up, so any session may have two ephemerals regardless: one to join a group, and one for a lock.
A server forgets its note once the store has taken a transaction that it would refuse past the second mark.

**Numbers.** One run each, on three store nodes with a mark of 70 MB, on a crowded machine. The first row is the finder's.

| Load on the full store | Ephemerals made | Data, over the mark | A wiped node |
|---|---|---|---|
| 900 sessions with 16 of 1.9 kB, before | 14,400 | 1.46 | Was not back in 90 s |
| The same, after | 6,176 | 1.21 | Was back in 12 s |
| 2,000 sessions with 16, of 450 bytes from the 452nd on | 12,842 | 1.29 | Was back in 17 s |

At the end of the last run a new session took 100 locks, and none failed.

**Cost.** Past the second mark, an ephemeral's create reads 32 counters, and a service that registers more than 512 bytes is refused.

**What is left.** Sessions are never refused, since an operator needs one to delete anything. With its two ephemerals each added 2.3 kB in the last run. So that store would have reached the bound for repairs at about 4,000 sessions, and 60,000 need a `store.memory` of 2 GB.
A server that starts, or first meets the mark, later than the others counts its 4,096 from there.

**A wrong guess.** Three runs of the last load ended with a hang-up, and we suspected a loop in the new reads. The one that we timed had waited a third of its timeout, and the server had made hardly any attempts.
That fits the guard on a new session's first write, and the hang-up went away once the test's client pinged first.

**Tests.** `ReserveTest.pastTheSecondMarkOnlyAnEphemeralLikeALocksIsTaken` and the next.
