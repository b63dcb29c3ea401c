# Checking the promises after the fourth round

2027-01-08 · current

**The problem.** This round changed pings, lists of watches, resumptions, how links read and send, the store's client, how a store node catches up, and its threads and codec.
The project's checker was changed too, by the same authors. So a model that wrote none of it recorded clients of its own while real processes failed, and checked the record with a checker of its own.

## What is promised, and what was checked

| Promise | How the record shows it |
|---|---|
| *durable* | A version has one value and one zxid, is acknowledged to one writer, and has the checksum of something sent. No value is applied twice. The last read accounts for every acknowledged write. |
| *atomic* | Two nodes that only multis set always agree. A refused multi's value is never seen. |
| *ordered* | A session's zxids never fall. Writes, also unanswered ones that were seen, take effect in the order of sending. |
| *event-first*, *resumable* | A watch fires once, with the zxid of the first change, before any reply at or after it, also across reconnects. |
| Persistent watches | Every change comes, in order, and once on a connection. |
| *no-early-expiry*, *final* | No lock goes, and nobody is told "expired", within T of an answered request. No reply has a zxid at which its session's lock was gone. |
| *sequential* | Names rise with zxids, and each listing is exactly the names up to its zxid. |
| *fresh* | No answer has a lower version than any client had before it was sent. |
| One holder of a lock | Holding intervals do not overlap, and their names rise. |
| No node stops by itself | Each is looked for before it is harmed, and at the end. |

## Options

| Option | Verdict |
|---|---|
| Only `chaos`. | Its values are small, and the new buffers change paths at 32, 64 and 256 kB. Used as a second opinion. |
| **A small client and checker in Python, outside the repository.** | Chosen. |

It had 32 sessions on three store nodes and three servers, with heaps of 1 GB, on six crowded cores. Pipelines were up to 80 deep. Values had from 1 byte to 1 MB, many of them within 130 bytes of a power of two from 16 to 256 kB, and listings had up to 1 MB.
Seven sessions read slowly, through socket buffers of 4 to 64 kB. Clients broke their own connections, and some holders of the lock fell silent.
Servers were killed, paused, cut off and drained. So were store nodes, three times in four the leader. They also came back with old and empty disks, synced in 200 ms, and were all killed at once.

## The runs

Each was run once.

| Commit | Run | Node faults | Answered | Events | Result |
|---|---|---|---|---|---|
| 4a68ae20 | Ours. Starved of cores, it never reached a slow disk or the kill of all store nodes. | 10 | 168,581 | 185,873 | Held, after one false alarm |
| 24a17549 | Ours, TLS on every link | 13 | 105,045 | 104,898 | Held |
| 34591d2e, before its rebase | Ours | 23 | 188,478 | 231,042 | Held |
| 489d4404 | Ours, with a setting that no longer exists | | | | Did not start |
| 489d4404 | Ours, TLS | 15 | 144,491 | 166,641 | Held |
| 54daedc6 | Ours | 25 | 177,571 | 244,130 | Held |
| 737d45de | `chaos --all-faults --seconds 180 --seed 42` | 15 | 152,959 | | All 14 checks held |
| 0.3 to 4a68ae20 | 0.3's `chaos --upgrade-to --seconds 150 --seed 41 --rate 200` | 36 | 376,926 | | **Broken 4,497 times** |
| 0.3 to 737d45de | The same with pieces of full size, two servers and `--seconds 40` | 24 | 185,642 | | ***resumable* broken 49 times** |

Our five runs checked 9 GB of values. No node stopped by itself in any run. Both upgrades went forward, back and forward again, and were confirmed. Confirming too early and rolling back too late were refused.
In our runs writes stopped for 6 to 20 s when all store nodes were killed, restarts included, and otherwise for at most a second until the load ended.
One session expired unplanned. It was a slow reader, 30 s behind with T = 20 s, whose server was cut off from the store. It came back 30 s after sending its last answered ping.

The checker caught each of three lies that we put into a record: a wrong checksum, a missing event and a stale read.

## What the upgrades found

**Short pieces.** The first had *resumable* 2,851 times, *ordered* 1,634, *event-first* 6, *durable* 4 and *fresh* 2. The imitation of Go in 0.3 cuts a third of its lists at 100 characters, and [a short piece now ends a list](../decisions/watches/where-a-list-of-watches-ends.md).

- 2,302 complaints concern a watch that was missing from a first piece, and 1,562 a connection with several pieces.
- The other 633 are on 19 connections. By their lists, these follow a connection that sent part of a list, or the complaint rests on one of three events whose zxid was a read's and not its change's. The checker built a wrong tree from those three, hence *durable* and *fresh*. We followed two of the connections frame by frame.

So the harm is more than the late event that the guide named. It reaches the session's next connection, and overlapping persistent watches got events twice on one connection. The guide now says more.
The second run is a control, and does not replace the first. With only the imitation's piece size changed in the code, none of these complaints came.

**A drain behind a proxy loses events.** The control's 49 are events of persistent watches that never came, to one Java and one Go client. Each had been on a server of 0.4 as it drained, while the recorder took that client's frames, threw them away, and then closed in order.
The server [took them to have arrived](../decisions/watches/events-that-have-arrived.md). That is a [stated loss](../../docs/develop/guarantees.md#persistent-and-recursive-watches), but it is new in 0.4, and a proxy that fails in this way during a drain would cause it.
Today's recorder resets such a link, so today's `chaos` cannot show it.

## What was not checked

Our checker leaves out *prompt-cleanup*, ACLs, containers, TTLs, watches on children or on absent nodes, and long lists of watches. Only `chaos` covered those. Its clients behave like Java's alone.
The load was about a thousand requests a second. No run lost power, and none was on separate machines or FoundationDB.

## Wrong guesses

- Our checker first demanded one zxid of the multi's two nodes even at version 0, though two creates had made them. That gave three false alarms. We excepted that version, and checked the same record again.
- We expected 0.3's complaints to name only Go clients and their watches. One event with another zxid is enough for it to accuse Java's and kazoo's answers, and *durable*.
- We expected the control to be clean.

## A second reading

Another model, which wrote none of this round, read the following. It ran only scripts over a record, and no test.

**A third upgrade's record.** 0.3's `chaos --upgrade-to`, against a build from before ebbf61fe, made 4,094 complaints. Among them were *durable* 17 times, *atomic* twice, and six printed ones against imitations of Java. We found no lost write, and no wrong answer to a client that cuts its list as the stock ones do.

- Ten of its events have a read's zxid. All are deletions sent to the imitation of Go, for a watch that a short piece had left out, on that connection or an earlier one. The server had dropped the subscription, so it could only report that the node was missing.
- The checker takes such a zxid for the change's, and invents a second create and delete. Every printed *durable*, *atomic* and *fresh*, and all six against Java, concern one of those ten. So does the one wrong count of children, where the server's is right.
- The six are on four connections. Two of those had the real deletion, with its own zxid. The other two had set their watches after it.
- Both multis were applied. Other clients had events with their zxids.
- By a script of our own, 47,538 acknowledged sets and 196,465 Stats show no version with two zxids, and no set missing from a later answer.
- None of the 7,050 connections of Java, kazoo and the official client had an event out of order. 37 of Go's had. 29 of those sent several short pieces, and the other 8 came after a connection that had sent one to a server of 0.4.

Only 38 complaints were printed, and we did not trace the others one by one. Today's servers would treat such pieces in the same way.

**The changed tests.**

| Change | Verdict |
|---|---|
| The checker's deadline on slow disks | Looser, as far as the stated capacity. It applies only in the simulator, and the cap of 3.1 syncs keeps a slow store from excusing itself. |
| The checker's wait for Go's second ping | Looser. That a client with no list waits was accepted, but the wait has doubled. The excuse also does not ask whether a watch was in doubt, as the guide does. |
| 2T/3 for a slow answer to a resumption | Looser, as the promise now is. |
| `FailoverTest`, `DamagedDiskTest`, the store's `BacklogTest`, `SetBackStoreTest`, `InheritedTtlTest` | They now pin stated limits. |
| The three seeds that lost their marks | They draw other runs now, so only `SlowCleanupTest` and `GrowingFromOneNodeTest` show anything of those cases. |
| `EarlyWelcomeTest` | Stricter in time. It no longer covers a session that has only just been opened. |
| `StuckLinkTest` | **Narrower.** Two links now stick together, so the data's probe alone would satisfy `status`. No test sticks only the order log's. Both use the same code. |
| `ZoneTest` | **Narrower.** Both subscriptions are no longer reset at once, which failed for 3 seeds of 20. That can cost only time. |
| System tests on the first compiler | **Weaker** against races between threads, in the round that changed the store's threads. `bin/nightly` still has the second. |
| 77 planted defects that became rows | **Weaker.** Their tests must still exist and pass, but nothing shows again that they can fail. |
| `RetainedMemoryTest`, `TrapsTest` | As strict. The first has the same bound and less noise. `Row` compares the bytes of its key and value. |
| `SYSTEMERROR` for want of room, `StoredBytesTest`, `GrowingFromOneNodeTest`, `LeapTest`, `SecretFilesTest`, `DeterminismTest`, `ReleaseTest`, `ResizingTest`, `SharedFeedGrowthTest`, seeds in parallel | As strict. |

**The new code.** We found no bug in `SendBuffer`, `BareReads`, `NettyLink`, `Flights`, `Reads`, `Read`, `EncodedQueries`, `Row` or 34591d2e.
A section is reported only once the log's count of synced records has reached it, and a poll gives only the synced position. While a log is recovered on another thread, nothing that could go past the `Inbox` is under way.
A shard's work is under that shard's lock on either thread, and a row lies in a frame that has an array of its own.

## The old reproductions

The 56 scripts that reproduce the bugs of 0.2 ran on the last code of the day, nine at a time on 32 cores. Fifty passed.

- Four could not run without nftables. With it three passed, and the fourth lost its store in its set-up, beside the three on ten cores. On sixteen cores it passed.
- A rack of 60,000 ephemerals with syncs of 120 ms was last seen at T + 5.4 s. With the machine nearly to itself that was 3.5 and 3.4 s, and on `cb78f24f` 2.0 and 2.6.
- **A session with megabytes of paths still goes late.** These are the seconds after the timeout at which its lock went, for 24 MB, with the versions taking turns:

| Cores | The last code | `cb78f24f` | Before the store's one thread | With two front loops |
|---|---|---|---|---|
| 22, beside the rack | 5.7, 5.8 | 4.8, 4.2 | | |
| 8 | 6.0, 5.0 | 6.2, 4.0 | 5.8, 5.3 | 4.2, 5.3 |
| 32 | 5.9, 5.0 | 5.0, 3.7 | | |
| 16, without the case of 6 MB first | 6.4, 5.8 | 7.0, 5.0 | 5.7, 6.5 | 6.2, 5.3 |

So 0.3 misses the 5 s too on this machine, but the new code was the slower in six pairs of eight, and in both of the rack's. Neither the store's one thread nor its front loops explain that. We did not find the cause.
