# Monitoring that costs a write nothing

2027-01-04 · current, but its count of nodes is replaced by [an exact one](counting-nodes.md)

## Problem

Operators have dashboards and scripts that read ZooKeeper's four-letter words and metrics. Some of what those report is
free in ZooKeeper, which has the whole tree in one process, and is not free here. And monitoring was allowed next to
nothing of the main job's speed.

## Options

The hardest figure is `znode_count`. The stock alerts watch it, and parsers of `srvr` fail without `Node count`. We
built only the last of these ways to get it.

| option | verdict |
|---|---|
| Every create and delete makes an atomic add. | It is exact, but it is one more mutation on the hot path, and import and restore must keep it too. It cannot give the size of the data, because a blind set does not know what it replaces. |
| Each server adds its own count to its periodic commit. | It is free, but every crash leaves an error for good. |
| Ask the store how many groups of keys it has. | The contract has no such question, and FoundationDB could not answer it. |
| **Walk the tree, slowly, when asked.** | No write pays. It gives all three counts, and forgets its errors. |

For counting requests, a shared meter for each figure would have every event loop write to the same memory on every
request. The alternative is for each loop to count alone.

## Choice

**The tree is walked.** The price is age. At 2,000 nodes a second, 3 million take 25 minutes, and each scraped server
walks by itself. That suits an alert on growth, and the docs say so. A small tree is walked while the asker waits, for
250 ms at most.

**Each loop counts requests in plain fields** (`ConnectionRegistry`), and a question goes round the loops to add them up. That
made the four-letter words asynchronous, which has a trap: `echo mntr | nc` closes its half of the socket at once, and
Netty takes that for the end of the link. A link that is answering now allows it. In return, the question doubles as the
test of liveness, because a stuck loop never answers.

**The hottest paths come from a sample** of one request in 16, in a Misra-Gries summary of 128 paths. The sample steps
by the golden ratio, since a plain "every 16th" would lock on to a client that cycles through 16 requests. The clock,
the latency bucket and the sample together cost **41 ns a request** (processor time, in a loop over cold paths), where a
server spends over 100,000 on a write. We did not try to find that in the main job, since it is far below its noise. That sample has been [replaced](top-and-du.md).

**The live server with the lowest id says that it is the leader.** Nobody is, but Solr's status page turns red on two
standalones or on no leader, and so do common alerts. We dislike this, and prefer it to an alarm that everyone learns to
ignore.

`srvr` gives its date and its mean latency in the forms of 3.4. The Go client's parser takes no others, and ZooKeeper
3.9's own test of `stat` passes with them.

**Libraries do the rest.** Micrometer's Prometheus registry writes the text. The JDK's HTTP server carries it, on
threads of its own, because a probe must get an answer when the loops are stuck. The HTTP ports default to any free one,
like the port between servers, because a fixed default would stop a second node on the same machine.

**The logic logs little,** since it cannot tell a blip from an outage. The main thread asks for the node's readiness
once a second, and logs it when it changes. So the log and `/ready` use the same words, and a flapping fault costs a
line a second at most.

## Wrong guesses

None was recorded at the time. [The second round](../architecture/goals.md#the-second-round-from-2027-01-05) asked for a `znode_count`
that is right soon after a start.
