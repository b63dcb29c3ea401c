# One read for a turn

2027-01-08 · current

## Problem

On the main job a transaction had about two writes, since a lock's create, a lock's delete and a pipelined write each had their own. Each also made its own call to read. And we did not know which writes take more than two trips.

## Which writes are slow

We tagged every request of [one run in virtual time](one-receipt-for-a-transaction.md#problem), where a plain write took 6 ms.

| A write that | Share | Mean, ms |
|---|---|---|
| meets nothing | 96.6% | 6.0 |
| comes behind one request of its session, and is pipelined | 2.7% | 6.2 |
| is a lock's create, and is forwarded | 0.37% | 8.2 |
| is a lock's create, and conflicts | 0.09% | 12.8 |
| is a delete, and conflicts | 0.07% | 13.0 |
| comes behind two requests | 0.04% | 8.0 |
| is a conditional set, and conflicts | 0.02% | 12.2 |

No second trip to read was among the slowest. But all these shares grow with the time of a write. At 15 ms, one write in fifteen comes behind another request.

**Pipelining was about to switch itself off.** It was allowed while a quarter of a loop's room for writes was used, which is 122 writes. At 150,000 a second and 15 ms, each of 16 loops has 140 under way.
Those writes would then have waited for a whole request, and made the p99. The bound is now two thirds of the room. Under overload the room is full, so it still stops there.

## Choice

All the small first attempts of a turn now share one `ReadTrip`, whether or not they commit together. And writes are put into transactions only after the rows have come.

That is what lets a lock's delete share again. It was kept apart because the next waiter's watch aborts 0.8% of them. But a waiter creates its node, and lists the lock, before it subscribes.
So a delete that finds no sibling is safe, and only the others go apart, with the deletes of the same parent. A lock cycle in a crowd went from 4.25 calls to the store to 1.26.

| Not built | Why |
|---|---|
| A lock's create shares too, if its parent has been quiet | Contenders come at random, so the past tells little. At the aim, even the median lock's create meets another about once in 150 times, by arithmetic. That would delay 0.4% of all writes, which is much of what a p99 allows. |
| A delete with a sibling tells the shared feed, and so never conflicts | Every delete of a queue, or of a storm, would go to every server. |
| Three requests of a session under way | It needs a third receipt, for 0.04% of the writes. |
