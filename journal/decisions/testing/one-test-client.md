# One client for the test tools

2027-01-05 · current

## Problem

The tools that test and measure Signalbox do not use a stock client, because they need to see every frame, to run in
virtual time, or to hold 60,000 sessions in one process. Each had therefore written ZooKeeper's framing, handshake and
multi for itself. A review of `c05ab9a` counted five such clients, and the second round added two. The server's own tests even
encoded with the server's code, so one mistake could have hidden on both sides.

## Options

Only the chosen one was built.

| Option | For and against |
|---|---|
| Use the server's `protocol` module | There would be no new code, but a test would no longer be independent of what it tests. |
| One whole session, with its pings and reconnects, and switches for each tool | The tools differ there on purpose. The benchmark has the Java client's timings, the history checker imitates three stock clients, and a test's client does only what it is told. Every difference would be a switch. |
| **Share what the protocol fixes, and leave each tool its habits** | Each tool still has a class for its session, and its own form of a decoded reply. |

## Choice

`testing/wire-client` has the framing, the handshake, requests, multis and the frames that come back. It is built on ZooKeeper's own records and
archives, and `ArchitectureTest` keeps the server's code out of it. `ClientConnection` carries it over an event loop, real or simulated, and `RawClient` over a
blocking socket. No test's assertions changed, and the answer to a handshake is now checked more strictly: it must have the read-only byte if the question did, and nothing after it.

Two things stay apart:

- `SessionProbe`, by which `signalbox local` sees that a server is up. It is part of the product, and no node has test code on its classpath.
- The greedy benchmark's reading of replies. It skips their bodies, since hundreds of its clients ask for megabytes at once. It writes with the shared code.

The simulator's whole trace is the same before and after the change (`b7f3c8e`), for seeds 1 to 6.

The benchmark must not become slower, or it would blame the service. We measured one thread that encodes a request and decodes its reply, in two
runs on a busy machine. Each figure is the best of eight rounds of a million. We did not repeat a whole benchmark.

| Request | Processor time before | After | Allocated before | After |
|---|---|---|---|---|
| A set of 100 bytes | 267 to 275 ns | 235 to 242 ns | 400 bytes | 440 bytes |
| A multi of three steps | 637 to 740 ns | 710 to 717 ns | 832 bytes | 1,136 bytes |

## Wrong guesses

We expected the code to shrink. It grew by about 300 lines, with the new module's build file, comments and test. Most of each old client was its habits, and those remain.
