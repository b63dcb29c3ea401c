# A lull tells a silent owner's library, and its xids do not

2027-01-10 · current

## Problem

The replies to a silent owner of an ephemeral [stop with its lease](../../bugs/sessions/bug-a-paused-client-kept-its-lock-during-a-batch.md). kazoo and Node.js then ping after T/3, and go on. The C client never does, so it was hung up on at once, with 2T/3 left to come back. We knew it by its xids, which began at the Unix time.

Its next release numbers them from one. A model built that release, and saw it hung up on after 7.6 s in place of 4.6 s at T = 9 s, with under T/3 left. The guess was also wrong the other way: kazoo's xids get that high in days, and it then lost its batch.

## Options

We looked for another sign, and found none. Up to its first ping, the new C client's frames are those of kazoo.

| option | fault |
|---|---|
| Give every client the lull at the end of its lease. | The released C client would have T/3 - 0.3 s to come back, which is one second at T = 4 s. `SilentCrowdTest` demands 2.3 s. |
| Hang up on every client at the end of its lease. | kazoo loses a batch that it gets today. |
| Give every silent owner the lull a second and a half sooner. | C loses the batches that end in that time. |
| **Begin the lull early only if the batch cannot end in time anyway.** | Chosen. |

## Choice

A server already looks at a silent client ten times a second, and reads what it owns after T/3 - 1 s. `ClientSilence` keeps the best pace that those looks have seen. If the calls that are left would outlast the lease even at that pace, an owner's replies stop there and then.
A client that pings goes on, and gets no early lull again on that connection. One that does not is hung up on T/3 + 0.3 s later.

The best pace, and not the mean, is used because [a stall once cost hundreds of holders their connections](../../bugs/clients/bug-c-writers-lost-their-batches.md). For the same reason it takes three looks that found new replies.

On real processes with syncs of 200 ms and T = 9 s, a bare client with 12,000 calls was hung up on after 6.0 s with the old xids and 5.7 s with the new, in one run on a crowded machine. Its session would have lasted 10.5 s.
The real C 3.8 was hung up on after 5.7 and 5.8 s in two runs, and was back with its lock 0.4 s later at most. Beside it the real kazoo 2.8, which owned an ephemeral too, got all of 16,000 replies in 21 s on one connection.

## What it costs

- The released C client is hung up on up to 1.3 s later than before, and gets fewer of its replies.
- A batch that only just outlasts its lease is found out late, and its client has as little as T/3 - 0.3 s to come back.
- A batch that is slow for its first seconds, and would have sped up, is cut short.
- Java and Go may wait for up to a second for their own first ping, once on a connection.

One guess by xid is left, for the C client of 3.4, whose xids will not change.

**Tests.** In `SilentCrowdTest`: `whateverItsXids`, `anOwnerThatPingsOnlyWhenItHearsNothingGetsItsBatch`, `anOwnersBatchThatEndsLateInItsLeaseIsServedWhole` and `soIsOneThatMeetsAStall`.
