# TLS, and what it costs

2027-01-04 · current

## Problem

A store node takes any well-formed commit, and a server takes any forwarded request with whatever identities it claims.
ACLs are worth nothing while those ports are open. We were asked to close them, and to measure the cost.

## Options

| chosen | instead of | why |
|---|---|---|
| Two authorities, one for nodes and one for clients. | One, and a check of the name. | With one, a single missed check makes every client a node. A server refuses to trust one for both. |
| One certificate for all nodes, and no check of host names. | One for each machine. | Every node can do everything anyway, and servers come and go. The price: one node cannot be revoked alone. |
| Refusing to listen, in a wrapper of the network. | A check of the settings. | It covers every internal port, also one added later. `ArchitectureTest` keeps commands from going round it. |
| One port, whose first byte tells TLS from plaintext. | ZooKeeper's second port. | Netty's own handler for this waits for five bytes, and `ruok` has four. |
| Bouncy Castle, to make certificates. | `keytool`, or `openssl`. | The JDK has no public way to sign one, and a command should need nothing but the JDK. |

For the TLS engine we measured BoringSSL against the JDK's. The main job, `fleet`, ran at 5,000 writes and 10,000 reads
a second with 2,000 sessions, on three store nodes and two servers, with TLS on every link. They had 14 cores that other
work kept several times oversubscribed, so these are shares of the CPU samples *within* a run that fell in TLS's own
code. Each cell has two runs.

| engine | servers | store nodes | one full handshake, with certificates both ways |
|---|---|---|---|
| BoringSSL | 15.7%, 16.0% | 8.4%, 8.5% | 0.8 ms |
| the JDK | 17.7%, 17.9% | 7.8%, 7.7% | 5 ms |

## Choice

TLS is a handler at the head of a socket's pipeline. The logic sees only the certified name of its peer, so the
simulator runs as before, and does not cover TLS. Real processes do: a chaos run of 90 s with TLS between all nodes kept
every promise. One server took 18,000 sessions from one address, with TLS and without, under the default limits.

We kept BoringSSL for its handshakes, which run on the serving threads. When a server with 20,000 clients dies, they
cost its peers 16 s of CPU and not 100. (Those are single runs of `openssl s_time` after 12 s of warming up, less the
idle CPU, and may be unkind to the JDK.) It is bundled for Linux, and elsewhere the JDK's engine is used.

### The cost at a low rate

The table above comes to **13% more CPU in all**: 45 to 51 µs in the servers and 29 to 35 µs in the store, for a write
and its two reads. It leaves out the kernel's work on 22 more bytes a record. It was not measured between machines.

### The cost at saturation

**TLS on every link took 22% off the most that a cluster carries.** On commit `ed6f499`, a plaintext cluster and one
with TLS ran at once, each on 15 cores, [as for the other features](../../measurements/what-the-features-cost.md#again-on-the-final-code).
The generator shares those cores, and its own TLS took 0.5 to 0.7 of one more at saturation. No run waited 2
core-seconds for the host, and all exited 0.

| of 60,000 offered, writes a second: plaintext | TLS | it costs | at 20,000, write p50 / p99 in ms: plaintext | TLS |
|---|---|---|---|---|
| 31,260 | 23,907 | 24% | 7.8 / 32 | 58 / 348 |
| 30,244 | 23,664 | 22% | 9.7 / 37 | 86 / 348 |
| 32,134 | 25,642 | 20% | 7.1 / 15 | 31 / 111 |

With TLS, 20,000 is four fifths of the most, and latency shows it.

An earlier set was spoilt by a crowded host (283 to 422 core-seconds of waiting in each run). Offered 20,000, plaintext
carried 20,223 / 14,535 / 13,380 and TLS 17,562 / 15,031 / 17,988. The first went on to 28,087.

## Wrong guesses

- We expected less than the 13% at a high rate, where more frames share a record. It was more.
- We expected the CPU time for each write to be comparable between runs on a busy machine. It is not: the same plaintext
  build used from 287 to 395 µs in the store, and an earlier one 218. Starved threads do more in each turn, so they are
  cheaper. One run made TLS look like +65%, and the next made the JDK look better than BoringSSL.
- We guessed that BoringSSL would be far cheaper for each byte. With frames this small the two are level.
- We ended a link by shutting its socket's output. The Java client did not mind, but OpenSSL reported a truncation. Now
  TLS says goodbye first.
