# Reading the servers once more

2027-01-05 · current

## Problem

In the first round the checkers passed everything, and reading then found five defects. So somebody who had written none of it read the servers' code again, on `cd4f3d4`:
sessions, watches, transactions, writes, the tree, expiry, limits, shedding and maintenance. A suspicion counted only once a test in virtual time had failed.

## What was checked

| promise | where we tried to break it |
|---|---|
| *durable*, *atomic* | Every path by which a batch is sent twice: liveness hints and their revocation, the two receipts, dependent commits, batches that are cut short, and the rollback of a multi. |
| *ordered*, *event-first*, *fresh* | Each pair of overlapping steps, reads that move to the loop for large requests, decisions at a stale version, and [answers to pings](../decisions/watches/pings-and-events.md). |
| *resumable* | Pages of a catch-up against trimming, lists of watches in pieces, and a connection that is shed or drained meanwhile. |
| *no-early-expiry*, *final*, *prompt-cleanup* | Leases, late heartbeats, fences, racing terminations, and who expires sessions while servers stop. |
| *sequential* | Runs of reserved numbers across unknown outcomes, and names that are ruled out unread. |
| ACLs | Answers that sessions share, forwarded ids, and events that are replayed or inferred. |
| [Greedy clients](../../docs/develop/guarantees.md#greedy-clients) | Each budget when a connection closes in the middle of a step, each bound that counts items whose size a client chooses, and each invariant that a request could trip. |

## What was found

All seven are fixed. The figures are measured, by the tests in the last column, before each fix.

| defect | fix | test |
|---|---|---|
| **One write was acknowledged but not made, and the next was made twice.** A read that is too large for the server was refused one task before its step ended. If a frame came in between, and exactly two calls were waiting, the second was overlapped as if it were the first. | The refusal ends its step like any other reply, and an invariant says so. | `OverlapTest` |
| **A dead client's lock outlasted its limit** while all servers, or the only one, drained. A draining server left the expiring to the others, even if there were none. | It went on if no server was a member any more. [Now it stops serving instead](../bugs/sessions/bug-the-last-drain-expired-live-sessions.md). | `DrainTest` |
| A `getData` between two pipelined writes escaped every limit on reads. A serving loop fetched a megabyte for each such session at once, and wrote it back into the receipt. | The batch ends before a read of over 16 kB of data. | `BoundedWorkTest` |
| Each multi in one transaction could read the whole share of the heap for the largest request. Twenty read 51 MB at once, where the share allows 22. | A multi that outgrows the usual allowance is tried again in a transaction of its own. | `BoundedWorkTest` |
| Trimming the shared feed read up to 2,000 entries at once, whatever their ACLs: 70 MB for 1,000. That loop also expires sessions. | A step is bounded in bytes too. | `LargeAclTest` |
| A persistent watch kept its last change, ACL and all, outside every budget: 65 MB for 1,000 watches. | It keeps only the change's place in the order. | `RetainedMemoryTest` |
| Each serving loop remembered 16,384 contended paths of any length: 57 MB on two servers, for 2,000 nodes that were long gone. | Paths of over 256 characters are not remembered. | `RetainedMemoryTest` |

The simulator had passed the first, which needs a read of tens of megabytes. Five of the seven are one mistake: a bound in items, or for one request, where clients choose the bytes.

## What it costs

None of this was timed. A pipeline that alternates writes with reads of over 16 kB now takes a commit for each write. A contended node with a very long path costs each write a look at its mark.
Contended multis that each read over about 170 kB no longer share a commit.

## A second reading

The first defect was a wrong answer, so another reader looked for more of its kind, and read the changes to the servers, the store and the sockets from `cd4f3d4` to `a96308a6`, and the loans of `12cb32ec` and `bd65cb30`. That found **no further defect**.

The simulator's clients send only ordinary requests, so `RandomPipelineTest` now pipelines the odd ones: too large, malformed, unknown, over the limit on watches, logins and closes.
They meet shrunken limits, a store that fails, fills up and loses outcomes, and servers that pause again and again. Each reply and event is compared with a model that takes one request at a time.

| code | seeds run | seeds that failed |
|---|---|---|
| with the first defect put back | 510 | 211 |
| before the loans | 1,797 | 0 |
| on `aca61165`, with the loans | 1,930 | 0 |

Our first version of the test passed 87 seeds *with* the defect. It caught it only once each session drew just a few odd kinds, and a ping came in nearly every turn. A random test proves little until it has been seen to fail.
Some 7,000 more seeds ran on earlier versions, and gave no wrong answer. But 14 failed, because the test's client did not try again when a server hung up just after an outage, as servers may. It now does.

`RequestPipeline` now also asserts that each reply goes to the call that was executed, so another such slip would stop the server rather than mislead a client.
`NettyNetworkTest` shows that links which pause while long frames wait in line still get every frame. The changes to the store were only read, and the later `a32a9892` was not reviewed.

## Not covered

Import, backup, the console and the audit log were not read. Several contended nodes can still each have one multi under way that reads as much as the largest read, as [the guide](../../docs/reference/limits.md) says.
