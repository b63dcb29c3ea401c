# The ledger of a write, and what could be struck from it

2027-01-10 · current

## Problem

A write of the main job put over 3 kB on the links to the store, and made 5.6 mutations, of which 2.15 were housekeeping. We were given the goal of 1.8 kB.

## The ledger

[An instrument](the-ledger-of-a-write.java) wraps each server's store and each link of a run in virtual time, at commit c195fa01.

    bin/signalbox bench fleet --simulate-store 3 --simulated-servers 1 --seed 1 --sync-ms 1 --sessions 5000 --nodes 120000 --locks 1700 --services 2500 --rate 8300 --warmup-seconds 36 --seconds 27

Each session and each loop then has the rate that it has at 100,000 a second. A simulated loop has no beat, so at first every write had its own transaction and receipt. The instrument therefore holds clients' frames to a beat of 2 ms.
That gave 0.33 transactions, 5.57 mutations and 0.29 receipts for a write, where the full job has 0.27, 5.6 and 0.28.

| For one write | Mutations | Groups | Bytes in one copy, with the groups' names |
|---|---|---|---|
| Nodes, of which about 223 bytes are clients' data | 2.84 | 1.50 | 325 |
| Lists of children | 0.30 | 0.30 | 22 |
| Sessions' lists of ephemerals | 0.30 | 0.31 | 27 |
| Events in sessions' logs and in feeds | 0.95 | 0.95 | 59 |
| Heartbeats | 0.49 | 0.46 | 26 |
| Receipts | 0.29 | 0.29 | 54 |
| The count of nodes | 0.20 | 0.20 | 4 |
| Sessions' collections: saved events, a trim and two turns | 0.14 | 0.08 | 6 |
| The rest | 0.05 | 0.04 | 4 |
| **All** | **5.57** | **4.13** | **527** |

| Queries | Number | Bytes asked | Bytes of rows |
|---|---|---|---|
| A write's nodes | 1.40 | 67 | 334, of which 223 are **old data that nobody uses** |
| Its subscribers, and the names of sequential creates | 1.75 | 100 | 8 |
| Clients' reads | 1.85 | 87 | 478 |
| The rest | 0.12 | 4 | 22 |

| Conflict entries | Nodes | Subscribers | Sessions' states and receipts | Once for a transaction: quotas, backups, persistent watches, heartbeats' periods |
|---|---|---|---|---|
| 6.54 | 2.64 | 1.64 | 1.32 | 0.94 |

| Transactions | Shared writes | Sequential creates | Heartbeats | Collections |
|---|---|---|---|---|
| 0.33 | 0.14 | 0.11 | 0.05 | 0.02 |

| Bytes on the links | Sections, to three nodes | Answers | Lookups | Headers | Pushes | The rest |
|---|---|---|---|---|---|---|
| 3,087 | 1,590 | 931 | 341 | 118 | 45 | 62 |

The nodes log the very frames of the sections, so those are also 159 MB a second on three disks at 100,000.

**The floor is about 1.45 kB.** Clients' data are 670 bytes in sections and 340 in reads. The paths that are written and looked up are 300, and the Stats 150. So 1.8 kB would leave 350 bytes for every event, heartbeat, receipt, conflict and frame.

## What was built

The figures are from runs of 8 s, before and after each change.

### A first attempt's receipt has no replies

A receipt holds its batch's replies, for a server that never heard the outcome. Only the loop with the client's connection ever asks for them, and if that loop dies the connection does too. When it has decided the batch itself, it has them in memory.
So its first attempt stores only the epoch, the sequence and the read version. Any later or forwarded attempt stores the whole, so at most one attempt's replies are ever in question.

P3 and P4 rest on the receipt's presence and on its conflicts, which are as they were. A server of 0.5 reads another's receipt only for its epoch and sequence, so this needs no format.

A receipt went from 162 bytes to 50, which is **98 bytes on the links** and 6% of the sections. A pipeline of a thousand sets no longer stores 70 kB of Stats.

### A scan says how much of each value it needs

A node's data lie in one row with its mzxid, mtime and length. A set needs the length, and so fetched the data. So did a delete, a create for its parent, an `exists` and a listing.

| Option | Verdict |
|---|---|
| The data in a row of their own | One more mutation for every set, and two layouts for good. |
| A limit on every value of a scan | It would cut a long ACL, and cost its node a second trip. |
| **A limit on all but the value of the range's first key** | Chosen. That key has the ACL. A store may ignore the limit, as FoundationDB does, and as ours does before the format 0.6. |

A node whose data were left out is like one whose data lie in chunks, which all code already expects. Whoever needs them after all misses, and reads them at the same version. Quotas' nodes are always read whole.

Answers went from 920 bytes to 683, so this is **223 bytes on the links** and as much allocation. A set of a 16 kB node moves a quarter less.

### Collections are spread over their whole period

A session collects its garbage every 1.5 T. Its first round came between 1.5 T and 2 T, so a crowd that connected together kept to one third of each period for good. In that third, collections were a sixth of all transactions.
A new session's first round now comes between 0.5 T and 2 T. No round comes later than it did, and no two come closer together, so every bound on what is kept stays. A first round drops nothing that was used.
A resumed session keeps the old rule, since its client's list of watches may come late. In the ledger's run, the busiest second had 604 collections before and 213 after, and the quietest 3 and 87. The total is the same.

### Encoded calls and sections use their arrays again

By an allocation profile of a real server, the largest items of a write's 12.1 kB were its encoded transaction and queries (850 bytes), the store's answers (820) and its section's frame (500).
[The first and the last were left alone before](encoding-in-place.md), since an array that is used again too early would commit wrong bytes. Two rules exclude that without any counting of references:

- A call's array goes back in the task that gives its caller the result. The call has ended by then, and an ended call is never sent.
- A section's frame is only lent to a link, and goes back when its bundle's outcome comes. After any other end it is left to the collector.

Each pool belongs to one loop (`SpareArrays`), and keeps at most 512 kB, in arrays of up to 64 kB.

### All of it, on real processes

Two clusters ran at the same time on the same six cores, one of commit 4d930148 and one with these changes. Each had one store node, one server of one loop, 2,400 sessions and 4,000 writes a second. The machine's load was 100 to 133, and 0.5 to 1.7 cores were stolen.
CPU is from the threads' own clocks over 27 s, without the compilers'. No run gave a wrong answer.

| For a write, in three turns | Old | New |
|---|---|---|
| Allocated by the server, kB | 13.1 / 13.2 / 13.7 | 11.7 / 11.4 / 11.6 |
| The server's CPU, µs | 114.3 / 114.2 / 114.8 | 115.8 / 113.7 / 111.0 |
| The store's | 74.6 / 69.7 / 69.4 | 73.9 / 68.5 / 66.9 |
| Write p99, ms | 23.0 / 32.1 / 23.6 | 23.4 / 32.0 / 23.6 |

**The servers allocate 13% less, and their CPU has not measurably changed.** The store's fell by 1 to 4%. The links carry 2.73 kB in place of 3.09, of which 35 bytes are owed to a change that appends an event to each feed only once.
With [subscribers beside their node](../watches/subscribers-beside-their-node.md) as well, they carry 2.55 kB, and a write makes 5.26 mutations and 3.5 queries before its session's first collection. So the goals of 1.8 kB on the links and 4 kB allocated are missed.

What is still allocated has no large item. Copies of clients' data are 1.5 kB, keys and ranges 1.2, and no other site has over 230 bytes. In a profile of 105 µs for a write, heartbeats take 0.9 µs of the server's, and all the encoding of transactions 3.7.

### Upgrades from 0.5

| Run, on real processes | Outcome |
|---|---|
| `chaos --upgrade-to` 453689be, seed 1, with the default faults | Every promise held in the recorded history. **The run failed all the same:** its `fleet` gave up 16 of 600 sessions when all nodes were killed at once, and served nobody for over 20 s on the crowded machine. Five of the six nodes still ran 0.5 then. |
| The same to f7819477, seed 2, with only single nodes killed or paused | Every promise held, and `fleet` had no wrong answer. It had ended before the confirmation. |
| Each node in turn to d1d4e06a, and the confirmation, all under `fleet --strict` at 2,000 writes a second | No wrong answer and no expiry in 400,000 writes. The subscriptions were moved meanwhile. |

## What stays, and why

**Heartbeats.** A request may be answered for 1.5 s after a heartbeat's date, and the published deadlines of expiry contain that time. A busy session now renews after 1 s, which with the wait for its next frame makes 1.24 s.

| Renewing after | Heartbeats for a write | Their transactions | Read p99, ms |
|---|---|---|---|
| 1.0 s | 0.49 | 0.053 | 11.1 |
| 1.2 s | 0.41 | 0.076 | 11.3 |
| 1.4 s | 0.36 | 0.098 | 11.5 |

A later renewal more often finds a reply waiting for it, and then cannot wait for company. Each row that is saved costs a third of a transaction, so nothing is gained. The other ways were weighed on paper:

| Idea | Against it |
|---|---|
| A longer cover for busy sessions, taken back when they fall silent | If the server dies first, their locks go that much later. That is [the roster's fault](../sessions/heartbeats.md), and P13 has no room for it on slow disks. |
| Renewing on a timer, just before the cover ends | It must bear the date of the last frame, which is a quarter of a second earlier. So the rows are as many, and each session needs a timer. |
| One row for a batch, in a log | An expiry would have to read all the logs of a whole timeout. |
| A heartbeat in its write's transaction | An aborted or slow write would delay it. |
| Numbers of variable length in the row | 15 bytes on the links, for a second form to read for good. |

**The rest,** with estimates from the ledger:

| Idea | Gain | Against it |
|---|---|---|
| An ephemeral's create holds the shared receipt | 0.04 mutations | The holder would be chosen only at the end of the transaction. Two thirds of those creates are sequential, and alone in theirs. |
| Collections share a transaction | 0.02 transactions | They would leave their lane, or one dead shard would stop a whole loop's. |
| A sequential create under a quiet parent joins the shared transaction | 0.035 transactions | 0.2% more of all writes would be tried again. |
| Short ids, counts and versions in lookups and answers | 90 bytes | Two parsers of the most frequent message. |
| Groups' names without the prefix that they share in a section | 120 bytes | A node uses each name where it lies, and would have to put it together. |
| A path copied into its key without an array between | 200 bytes allocated | Java cannot tell that a string is ASCII without a loop over it, which we expect to cost more. |
| Compressed sections | 450 bytes, measured with LZ4 on sections of 36 kB | To expand one took 0.55 µs a write on each replica, which also copies it again. To compress took 8.5 µs of real time, in cold code on a crowded machine. CPU is what the job lacks, but this is the way if disks or links are. |

## Wrong guesses

- We took housekeeping for the place to save bytes. It was 150 bytes of a section's 527. The largest needless item was no mutation at all, but a read of data that were about to be replaced.
- We expected collections that find nothing to cost something. Those commit nothing and read nothing.
