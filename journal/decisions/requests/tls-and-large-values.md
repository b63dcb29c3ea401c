# What TLS and large values still cost

2027-01-10 · current

## Problem

[The survey](../testing/the-survey.md) had a few clients with TLS at 0.34 to 0.73 of ZooKeeper's rate, and large values at 0.37 to 0.86. Its small rows with TLS were run before [the changes for a few clients](a-few-clients-that-wait.md).

We profiled the survey's rows, for CPU and for allocation, on three store nodes and two or three servers. They and the driver shared four Xeon cores with other work, at a load of 70 to 220 on 32.
**So no rate here says how we stand beside ZooKeeper,** which was not run. Bytes for an operation can be trusted, and shares within one profile roughly.

## What the profiles showed

**TLS.** BoringSSL does the work, with TLS 1.3 and AES-GCM. A small frame is one record and one system call, as it should be.
But a link [went past Netty](../../measurements/time-wide.md#tls-goes-past-netty) only once it had heard a frame, and a store node's links to its peers only send. So with TLS every entry of the order log, and every answer to one, took Netty's whole path.

**A get of a megabyte** made 6.8 MB of garbage. A shard's buffer doubled until it held all the answers to a frame, and was then too large to be kept. The link copied the message to the heap and from there to Netty.
The server copied each page out of the message, so that one row would not keep all of it. Collections were over a tenth of the store's CPU, in a heap of 576 MB.

**A set of a megabyte** is in eight arrays of the server, one after another: the frame, the backlog, the frame again, the value, its chunks, the transaction, the bundle and the section.

## What was built

1. **A link that a node has dialled goes past Netty once its handshake has ended.**
2. **A shard ends a message of answers at 96 kB.** Its buffers then fit the next message, and the server reads the rows where they lie. The bound of 4 MB on the answers to one frame is as it was.
3. **A long frame that is only lent goes straight into its loop's send buffer,** while that megabyte has room. With TLS such a run is encrypted in parts.
4. **A frame is decoded where it lies in its connection's backlog.** Every frame of 256 kB or more passes through that.

No setting, cipher or format has changed. The main job was not timed again. Changes 2 and 3 begin only at 96 kB of answers from one shard, and at a frame of 32 kB.

## What each gains

The old and the new code were each profiled once. Each change has its own place in a profile, so these figures are by themselves, though the changes ran together.

| Change | What is counted | Before | After |
|---|---|---|---|
| 1 | The share of the store's CPU that goes on sending, with TLS, for `set:1:100` | 19% | 13% |
| | The same for `set:32:100` | 18% | 13% |
| 2 | Bytes that the store allocates for its buffers, in a get of 1 MB | 2.6 MB | 0.03 MB |
| | in a pipelined get of 16 kB | 39 kB | 2 kB |
| | Bytes that the server copies out of messages, in a get of 1 MB | 0.87 MB | none |
| | in a pipelined get of 16 kB | 17 kB | none |
| 3 | Bytes that the store's link copies to the heap, in a get of 1 MB | 0.90 MB | 0.08 MB |
| | in a pipelined get of 16 kB | 12 kB | 3 kB |
| 4 | Bytes that the server copies out of the backlog, in a set of 1 MB | 0.9 MB | none |

Change 3 gains so much only after 2, since a whole answer seldom fitted the buffer. With both, a get of a megabyte makes 2.3 MB of garbage in all.

These are the µs of CPU for one operation without TLS, of the servers and of the store, in the order old, new, new, old. They include what an idle cluster uses, which is much at these low rates.

| Row | Old | New | New | Old |
|---|---|---|---|---|
| `pget:4:16000:200` | 101 + 121 | 61 + 64 | 62 + 69 | 88 + 159 |
| `get:4:1000000` | 7,279 + 10,116 | 5,499 + 5,194 | 5,188 + 5,685 | 5,263 + 6,640 |
| `get:8:150000` | 1,182 + 1,411 | 1,186 + 1,778 | 1,193 + 1,585 | 874 + 1,003 |
| `set:4:1000000` | 11,372 + 22,641 | 11,401 + 26,315 | 11,544 + 28,501 | 11,450 + 25,271 |
| The machine's load | 114 | 117 | 139 | 87 |

Pipelines of 16 kB need about half the CPU. A get of a megabyte needs a tenth to two fifths less. **Gets of 150 kB and large sets show no gain, and came out worse in both turns.**
The new code met the higher load in both. None of the changes touches what the store does for a set, so that column shows the noise.

We ran the gets of 150 kB once more, in five turns with gets of 100 bytes as a yardstick. A large get cost 4.4 small ones before (3.2 to 5.1), and 3.8 after (2.5 to 4.2). So they have not lost, and may have gained a little.

`SendingLinkTest` and `BareTlsTest` check the order and the bytes of such links while the kernel fills and empties. `chaos --tls` kept every promise for 45 s, with three faults of nodes and 23,000 answers.

## What remains

| Rows | What is left | Floor |
|---|---|---|
| Large gets | The store copies the bytes three times, between buffers that it keeps. The server copies them three to five times, into two fresh arrays. A value over 170 kB or so takes a second trip. | The survey's, of about 0.5: the bytes cross two sockets, and ZooKeeper's one. |
| Large sets | Seven arrays in the server, and one in each replica. Each of the server's is about a hundredth of all the CPU. The store has two thirds of that, and its largest parts are collections and writes to the disk. | None is established. |
| Small rows with TLS | A read passes the cipher six times in the cluster, and ZooKeeper's twice, unless the trips of several reads share a record. | None is established. |
| The main job with TLS | At 3,000 writes a second the engine was a tenth of a server's CPU, or two thirds of what its sends and receives took. Of that tenth, 68% is inside BoringSSL, 5% in `malloc`, and no other method has 4%. | No small change is left in it. The goal of 100,000 writes a second was not measured again. |

## Not built

| Option | Why not |
|---|---|
| Calling BoringSSL without Netty's engine | It would save under 3% of a server's CPU, and rest on an interface that Netty calls internal. |
| One array at once for a long frame from a store node, and no pieces | It is 3% of the server's CPU in a get of a megabyte, and would need an exception to the reader's bound on memory. |
| A lasting link for the leader's poll of the store's status | One server asks each node once a second on a new link. With TLS that handshake took a node's main thread 3 to 4 ms on these cores. A node closes such a link after its answer, so both ends would have to change. |

## Wrong guesses

- That the cipher, or the JDK's engine, was behind the small rows. The engine was already BoringSSL, and the one fault was a link that never took the short path.
- That the copies themselves were what a large get cost the store. The collections that its garbage caused cost about as much.
