# A served call is a heartbeat, and there is no padding

2027-01-08 · replaced by [A paused client kept its lock during a batch](../../bugs/sessions/bug-a-paused-client-kept-its-lock-during-a-batch.md)

## Problem

The C client sends no ping while it has a call outstanding. To tell it from a paused one, a server [sent it 40 MB of padding](../../bugs/clients/bug-c-client-hangs-during-a-batch.md) in each lease, and knew it by xids of 2^30 and more.
Any busy client gets there in days. The Rust client 0.11.3 then failed 820 of 1,000 calls, and by its source ClickHouse ends its session at such a frame. Nor did it serve C well: [crowds](../../bugs/clients/bug-c-writers-lost-their-batches.md) and [very long batches](../../bugs/clients/bug-a-lone-c-client-lost-its-batch.md) lost their connections.

## Options

| option | fault |
|---|---|
| A better fingerprint. | Any can be wrong, and the padding's own limits stay. |
| Count each served call, for every client, as ZooKeeper does. | [A paused client's backlog keeps its lock](../capacity/a-dead-clients-backlog.md), even Java's that has shown that it pings. |
| Count served calls for high xids only. | It keeps the old promise for every other client. But C's xids wrap, and a hand-written client that does not ping gets no long batch. |
| Count a call when it is served, with no look at the socket. | A dead machine keeps its locks until 4 MB of replies have filled the kernel's buffer. |
| **Count a reply when the peer's machine has taken it, until the client has pinged behind a call.** | Chosen. A paused client keeps its locks until its batch is served or its socket is full. |

## Choice

While such a client has more calls waiting, and has been silent for a second or T/8, `Liveness` asks the kernel when the peer last took data. That is the older of the last acknowledgement and the last data sent: a dead machine ends the first, and a full socket the second.
It counts for no later than the last reply. Where the kernel does not tell, a link that is writable counts. A ping behind a list of watches or a login does not end this, since C sends those too.

The kernel still keeps only 256 kB unsent for such a client, because it pings again only when it has read everything. The probes, their queue and allowance, the pacing of batches and the scan of frames for ephemerals are gone.

Stock C 3.8 clients that each owned an ephemeral, on three crowded cores that they shared with the cluster, one run each:

| batch, T = 4 s | with padding | now |
|---|---|---|
| One client, 600,000 sets | whole | whole |
| 24 clients, 1,000 calls each that take a step each | 24 whole | 24 whole |

So those runs show no loss, and no gain. In virtual time, forty such clients with T = 4 s now get their batches, which was a known issue.

| that client in mid-batch | its lock went after |
|---|---|
| Its packets are dropped, T = 4 s and 10 s, two each | T + 1.9 to 2.0 s |
| Paused, T = 4 s, with replies that fill its socket at once | T + 1.8 s |
| Paused, T = 4 s and 10 s, beside seven others whose 40,000 calls take a step each | over 45 s, when we stopped looking |

## What it costs

- The last row. It holds for any client that has not yet pinged behind a call on its connection, so also for a Java client that is paused just after it has sent a long batch. Behind a proxy, a dead machine is like a paused process.
- One call that takes over T/3 and a second or so costs a silent client its connection, as it always did for all but C. Nothing has been sent that could show a dead machine.
- A C client behind a suspect handshake gets `CONNECTIONLOSS` for its first write, and gets through on its next connection.
- The history checker must count such replies too. Its recorder takes and drops frames like a proxy, and [records each](../testing/seeds-without-marks.md). A seed raised a false alarm without that.

## Wrong guesses

- We had held that Java cannot see TCP's window. It cannot, but the time of the last data sent says as much.
- We meant to look at the socket when a call is served. That shows only the reply before, which on slow disks is too old for a heartbeat. So the look comes 100 ms after.

**Tests.** `SilentCrowdTest`, and `GreedyPeersTest.aLinkKnowsWhenItsPeerLastTookAnything`.
