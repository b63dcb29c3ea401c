# A stalled proxy gave a Curator lock two holders, and the guard against that hung clients

2027-01-09 · current

**Found by** three models, testing with stock Curator 5.9. All three faults are in [the guard against a waiter's old node](bug-a-waiter-took-a-lock-with-its-old-node.md), as 0.5 has it.

| How it showed | Cause |
|---|---|
| A busy waiter's proxy held only the replies for 2T/3, and then refused it. Its new session took the lock with its old node, and 4 s later the next waiter took it too. | Java gives a session up 4T/3 after its last answer, when the server has missed it for only 2T/3. The guard asked for nearly T. |
| A waiter was cut off for nearly T, and the answer to its one resumption was lost. It listed the queue 7 s into its new session, with the same outcome. | That resumption kept the old node for another T. The guard checked only a connection's first 5 s. |
| A live holder's connections all ended before their first ping, as behind a proxy that drops idle ones. Every new session that listed its queue hung, with all its calls, until the holder closed. | Resumptions kept the session, but the guard counted none as a sign of life. Its wait had no bound, and logged nothing. |

ZooKeeper 3.9.6 has the first two (CURATOR-604), and not the third.

## Options

We built only those in bold.

| Option | Verdict |
|---|---|
| Remove the guard. | Every outage of over T would again give locks two holders. |
| Only lower its threshold. | It mends the first fault alone. |
| Hold every listing while an owner had been silent for T/2 when the lister's session began. | It mends the first two. But a process that is killed and starts again within T/2 to T looks just like that waiter. At T = 30 s it would stand still for up to 17 s, even at a semaphore with leases to spare. |
| Count a resumption that shows the newest password. | The resumption whose answer was lost shows it too. |
| Never hold a session that has a place of its own in the queue. | Threads share a Curator client. One takes a new place, and the other then finds its old one. |
| Bound the wait by the wall clock. | A second outage would use the bound up, while the old node does not age. |
| **Judge by the silence at the lister's arrival, but let each new place pay for one listing.** | A waiter with an old node lists without creating. A restarted process creates first. |
| **Count a resumption once the next one shows that its answer was read.** | The store already has both handshakes' heartbeats, and marks a suspect one. |
| **Bound the wait by the time for which sessions have aged.** | It outlasts the old node through any number of outages. |

## The rule

A listing waits while it would show a Curator node whose owner had been silent for 7T/12 when the lister connected, and since before the lister's session began. An idle owner speaks every T/3, and none gives up before 2T/3.

Two kinds of lister are most likely not that owner's client: one with another timeout, and one that sends its listing after the reply to its own create in that queue. They wait only if the silence was over T + 1.5 s, which takes an outage.

The check and any wait end once sessions have aged by T + 10 s since the lister connected. That is 5 s more than the old node is promised to take. A server logs each wait, and warns if one reaches that bound. Only an owner that keeps reconnecting without reading any answer gets that far.

**Cost.** A first acquisition now reads nothing extra, unless its server has started or met an outage in the last T + 10 s. Any other first listing of a queue takes four more reads for that long, where it was 5 s. It waits only beside an owner that is probably dead, for about 5T/12 + 2 s at most unless there was an outage. A mutex could not be had before then anyway. A read lock or a lease could, and so could a list of a latch's participants.

**Results.** On real processes, one run each: both triggers left one holder, and the newcomer had its lease within the script's 1 s beside a holder that reconnected 27 times. So it had behind the proxy that drops idle connections.

**A wrong guess.** We expected a restarted process never to wait. But a server that began after the owner's last heartbeat knows that heartbeat's age only to within 16 s, once it is 16 s old. It errs towards waiting.

## What is left

- Java on Netty sends requests while it waits for the answer to a handshake. If that answer is lost, a request over a second behind the handshake passes for a sign of life. So does any frame that a proxy delivers late. Nothing in a request shows what its client has read.
- Without an outage, a thread's listing can pass on another thread's new place, if it arrives in the one round trip between that one's create and its listing. 0.5 held such a listing after T of silence. The two are the same bytes as a restarted process.
- Curator can be set to give up sooner than 7T/12.

**Tests.** `AbandonedPlacesTest`. `norIfItSentARequestWhileItWaitedForThatAnswer` is expected to fail.
