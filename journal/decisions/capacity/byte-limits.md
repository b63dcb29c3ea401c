# Scans with a limit in bytes

2027-01-05 · current

## Problem

Clients choose how large a row is: a node or a logged change can carry a path of 8 kB and an ACL of 64 kB. A server learned that only once it had read the row.
So three things could exhaust its heap. Reconnecting sessions each read 1,000 missed changes at a time. The nodes in a reconnecting client's list of watches
were all read at once. And a pipeline or a multi was weighed only after its first read.

Our first remedy, `319fc49`, had each page of a catch-up reserve 72 kB for every row. With a small budget and a slow store, pages shrank until a client fell
behind for good (seed 1565 on that commit), and we took it back.

## Options

Only the last was built this time.

| option | why, or why not |
|---|---|
| Reserve the worst case | It takes short rows for long ones, which is what starved that client. |
| Let a scan end with the row that takes it past a limit, as FoundationDB does | Every scan still brings one row, and a thousand nodes are a thousand scans. |
| Give a whole read one limit | Its scans go to different store nodes, which would have to agree. |
| **Let a scan end before the row that does not fit, and tell that row's size** | A page can be empty, but the reader knows what to ask for next. |

## Choice

`Query.Scan` has a limit in bytes, on all three stores. A function that reads under an allowance shares it among its scans (`ReadView`). Rows that did not
fit count towards its weight by their sizes, so a read that is too heavy is found out before it has been made. What happens then depends on the reader.

| reader | allowance, in bytes of rows | past it |
|---|---|---|
| a client's read | 170 kB, as before | It goes to the loop for large requests. |
| a batch of writes | 170 kB, and five times its own weight | A pipeline [borrows](#a-loan-for-heavy-pipelines), and is then halved. A multi goes to the loop for large requests. |
| a page of a catch-up, or of a list of watches | 43 kB, and 680 kB if that is too little | It is tried again with fewer rows (`PageSize`). |

Pages take turns, so that their allowances fit in a loop's budget. A thousand sessions that have missed little can read at once, and a page is shortened only if
its own rows are long. A list of watches is examined over several versions but within one step of the session, so its events stay in order.

We measured the most bytes that were on their way to a server at once, on the model store. Its pages and batches are shorter than a real store's, so the old figures are low.

| case | before | the test's bound, which now holds |
|---|---|---|
| 40 sessions that each missed 120 changes with paths of 8 kB | 5.6 MB | 3 MB |
| 5 lists of 300 watches, on nodes with ACLs of 30 kB | 9.0 MB | 3 MB |
| a pipeline of 500 creates or sets, with ACLs of 60 kB | 1.9 MB | 0.5 MB |
| a multi of 500 such creates, until it leaves the serving loop | 30 MB | 0.5 MB |

A write that names one or two nodes is not weighed, so the main job's writes are as they were. A scan with a limit is four bytes longer on the wire. A read whose rows
are uneven may take one more trip. The memory of sessions whose batches had proved heavy is gone, since to find that out is now cheap.

## What it costs

At first the price was paid by pipelines of small requests on large nodes, which were served a few at a time. One client deleted 3,000 nodes in one pipeline. The times are
virtual, with reads of 1 ms and commits of 5, and that model charges nothing for bytes, which flatters the old code.

| data in each node | before | after | to create them, before and after |
|---|---|---|---|
| 100 bytes | 24 ms | 24 ms | 25 ms |
| 1 kB | 24 ms | 27 ms | 55 ms |
| 4 kB | 25 ms | 658 ms | 163 ms |
| 16 kB | 27 ms | 3,500 ms | 583 ms |

Deletes are not alone. We measured again with other requests, each kind as one pipeline of 3,000 from a new session. Each cell is before and after the limit, in virtual ms.

| data in each node, in bytes | delete | conditional set to one byte | multi of one check | conditional set to the same size | exists |
|---|---|---|---|---|---|
| 100 | 19, 19 | 19, 19 | 19, 19 | 19, 19 | 25, 25 |
| 1,000 | 19, 45 | 19, 22 | 19, 19 | 49, 49 | 25, 25 |
| 4,096 | 19, 659 | 19, 652 | 19, 651 | 157, 157 | 25, 25 |
| 16,384 | 21, 2,626 | 21, 2,626 | 21, 2,625 | 583, 583 | 25, 25 |
| 20,000 | 19, 19 | 19, 19 | 19, 19 | 721, 721 | 25, 25 |

The cause was the bound itself. Data of up to 16 kB lie [with the Stat](../architecture/key-layout.md), so every write reads them, and a batch of small requests could read little more
than 170 kB. That is ten nodes of 16 kB, and a session has one such batch under way. So 3,000 deletes needed at least 300 commits in a row, where they took 3.
Halving a batch leaves part of its allowance unused, and how much depends on the length that it began with: we saw both 2,626 and 3,500 ms. Larger data lie in
chunks, which these requests do not read. A large request brings its own allowance, and so does each read in a pipeline of reads.

## A loan for heavy pipelines

| option | why, or why not |
|---|---|
| Shorten a batch by eighths, and not by halves | We tried it. Deletes took 434 ms at 4 kB and 2,101 at 16 kB, and a batch was weighed about five times as often. |
| Send such a batch to the loop for large requests | It would wait there behind huge multis, and all of a server's heavy pipelines would share one commit at a time. |
| Do not read data that a request has no use for | This alone would remove the whole cost. But the data's length and last zxid are in the same row, and writes need them. So it takes a new key layout, or a scan that cuts values short on all three stores, and a node that has two forms. |
| **Borrow from the loop's budget for reads** | That [budget](../sessions/cleanup-budget.md) was there already, so a serving loop's bound does not rise. |

A batch that outweighs its allowance borrows 21 kB of rows for each node that it names, which is what a pipeline of reads may have. It is halved only if that is still too little, as with
ACLs of 60 kB, so the bounds in the table above stand. A quarter of the budget can be lent, which is 11 MB of rows, and one loan takes at most half of what is left of that. Nobody waits for a loan:
a batch that gets none is served a few nodes at a time, as before. Expiry runs on a loop that lends nothing, and the largest step of a client's `close` fits in the three quarters that are never lent.
The loops that own contended nodes and the loop for large requests had no use for their budgets before, and can now hold 11 MB more each.

We measured the same pipelines again. Each cell is before the limit, with it, and with loans, in virtual ms.

| data in each node, in bytes | delete | conditional set to one byte | multi of one check | commits for the deletes | to create the nodes |
|---|---|---|---|---|---|
| 1,000 | 19, 43, **22** | 19, 22, **22** | 19, 19, **19** | 3, 6, **3** | 49 |
| 4,096 | 19, 659, **22** | 19, 652, **22** | 19, 651, **22** | 3, 94, **3** | 157 |
| 16,384 | 21, 2,626, **85** | 21, 2,626, **85** | 21, 2,625, **85** | 3, 375, **12** | 583 |

The 85 ms are four times the first figure, which read 16 MB in each trip at no charge. The other columns of the earlier table have not changed. `HeavyPipelineTest` counts the commits, and
the bytes that thirty such sessions hold together.

## With greedy clients

We ran `bench greedy --seconds 8` once, with every kind, on `d137a1e`: three store nodes and two servers with 2 GB heaps, on a machine whose load was 77 at the end.
No node died, no honest session expired, and the longest honest wait was 897 ms.

For the loans we added the kind `heavy-pipelines`, in which 100 sessions check nodes of 16 kB. These runs had the same cluster and lasted as long. The machine's load was 40 to 60, so the times are rough.

| code | longest honest wait in each run, ms | runs in which an honest client lost its connection |
|---|---|---|
| no loans | 254 / 487 / 1,045 | 1 of 3 |
| half of the budget can be lent | 963 / 909 | 2 of 2 |
| **a quarter can be lent, and a loan that finds little left counts as backpressure** | 897 / 598 / 934 | 0 of 3 |

In the two failed runs whose logs we kept, the balancer had taken the server for starved, and had shed sessions. It sheds nobody while greedy clients are held back, but a halved pipeline had never counted as that.
It does now, if others have borrowed more than two loans can take, so one pipeline cannot hide a starved server. The last code also passed `long-acls`, `huge-multis`, `deaf-pipelines` and the four together, once.

## Wrong guesses

We [first judged](../sessions/cleanup-budget.md#options) that a limit in bytes would cost too much, because it changes every store. It took about 100 more lines, the contract included.

We then took it that to give small requests a larger allowance would give up the bound, and left them up to 130 times slower. But the bound that matters is the loop's, and not each batch's.

## A test that depended on its seed

`CatchUpMemoryTest.aSmallBudgetDoesNotShortenPagesOfShortChanges` took 1.7 to 2.5 s over 40 seeds, and allowed 2. Every seed took just as long with the usual budget: the test was timing the pages that the model store cuts short at random.
It now runs on a store with whole pages, takes ten trips for each of those seeds, and allows eleven. Pages of 43 rows take 14, a full first allowance 27, and the first remedy's reservation 77. The old test caught those three too.
