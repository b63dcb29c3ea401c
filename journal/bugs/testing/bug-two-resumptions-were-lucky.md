# Two tests of resumption passed by luck

2027-01-10 · current

[A write lost a scan](../../decisions/watches/subscribers-beside-their-node.md), so the model of the store drew other random delays, and two tests failed that have little to do with it. We traced both. Each was a fault of the server that cost time, and no right answer.

**A busy client was ahead of its next server.** On slow disks [a resumption takes two syncs](../../decisions/sessions/a-resumption-in-two-syncs.md) only if the server knows a version that includes the client's zxid. A client that came within a millisecond or so of its last reply could be sooner than that news, and took four: 798 ms in place of 395.
The server now waits 10 ms for the news, once, and only while commits take over 100 ms. Before, `EarlyWelcomeTest` failed so in 1 of 8 seeds with the old keys, and in 1 of 8 with the new. Now it passes 10 of 10 with each.

**Heartbeats waited for a page of subscriptions.** A connection may send none until a read has shown that it still has its session. That read also fetched the first thousand subscriptions, which on a slow link took many trips.
The client's frame was stale by then, and 5 s later the server hung up. The two reads still begin in one trip, but the first no longer waits for the second. `CatchUpTest` had failed so in 1 of 16 runs, and now passes 20 of 20.

We first took both for mere luck, to be answered by another seed.
