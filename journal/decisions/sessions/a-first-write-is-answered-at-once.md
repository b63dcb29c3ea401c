# A new session's first write is answered at once

2027-01-10 · current

## Problem

A write that came [ahead of the answer to a new session's handshake](../../bugs/sessions/bug-a-write-behind-a-new-handshake-landed-late.md) waited for its client's first ping, [unless the link had TLS](../../bugs/sessions/bug-a-proxy-took-an-abandoned-welcome.md). We held that only Java on its Netty socket sends so.
A model that read other clients' sources showed that to be wrong. Java did so on its default socket until 3.4.6, and waited 10.1 s at a timeout T of 30 s. Rust's `zookeeper` 0.8 does, and never pings while it waits, so frames like its own got `CONNECTIONLOSS` after 5.4 s at T = 15 s. ZooKeeper answers in under 70 ms.

The guard was against a write that lands after its client has given the handshake up, and has written through another session. That takes a proxy or a network which holds the write for seconds, and the close for longer still.
It was never whole either: a proxy that parts the write from its handshake got past it.

## Options

| option | fault |
|---|---|
| Name those clients in the guide. | Each start of such a program still waits or fails, with no fault anywhere. |
| Hold the write only behind a late answer, as we first did. | On slow disks every answer is late. And it misses a connection that was held up whole, which is the likely case. |
| **Do not hold it.** | Chosen. ZooKeeper has the same race. |

## Choice

The gate of a new session is gone, with its two flags, its poll of the kernel, and a link's knowledge of whether it has TLS.
One check delays nobody, and stays: a connection whose close has arrived gets no session, and its calls are dropped. The gate behind a suspect *resumption* stays too. It guards the order of one session's writes, which is a promise.

**The cost.** Exception 4 to *ordered* is wider. Three tests demanded the wait, for a client that had given up without closing its socket. One of them is now expected to fail, and one has its client close.

**Tests.** In `AbandonedHandshakeTest`: `aNewClientThatWritesBehindItsHandshakeNeedsNoPing` and `aWriteBehindAnAbandonedHandshakeForANewSessionNeverLands`. `evenIfItsCloseIsHeldUpForLonger` is expected to fail.
