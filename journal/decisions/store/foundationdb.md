# The same layer on FoundationDB

2027-01-04 · current

## Problem

Many users will trust an established database before ours. Running on one also proves that the layer leans on nothing
peculiar to the built-in store. [The store contract](../architecture/store-contract.md) was written from FoundationDB's documents, but
the layer had run only on our store and on a model. This entry tells what happened on FoundationDB 7.3.79.

## Options

Two things could be done in more than one way.

**A transaction's size.** FoundationDB counts a written key three times, since it is also a range to conflict on, and
adds its own records. Counting so on every store would have refused multis that ZooKeeper and our store take. So instead
a store may answer `TOO_LARGE`, and the layer then splits a transaction that several requests share.

**Network threads.** The client library has one for each process, unless it loads copies of itself. We tried two ways of
using several, under [the storm](../requests/sequential-storm.md) of sequential creates, on a shared machine.

| threads | creates a second | remark |
|---|---|---|
| Each event loop has its own. | 3,837 / 4,481 / 4,765 | One loop owns the parent, and reads three ranges for each create, so its thread was the busiest by far. |
| **Every call takes the next thread in turn.** | 5,587 / 5,010 / 5,076 | |
| The same, once an owner had stopped reading for each create | 6,524 / 6,360 / 6,105 | |

On cores with five times more work than they could do, the storm made 681, because it is one round trip after another.

## Choice

A small module implements the contract. No promise broke, and the layer changed by two lines, which are those for
`TOO_LARGE`. These were the known traps:

| trap | what we do |
|---|---|
| A versionstamp does not fit in a zxid. | That has [an entry of its own](zxids-on-foundationdb.md). |
| A commit's result may be unknown. | The binding's retry loop could repeat a write, so commits never use it. A timeout is unknown too. [Receipts](../requests/exactly-once.md) do the rest. |
| The version jumps by 100 s at a recovery, and stalls outlast sessions. | Nothing, since [sessions age](../sessions/time-and-expiry.md) by the servers' own commits. A test kills the cluster for three timeouts, and the lock is still held. |
| A blind write needs no fresh version. | It gets one anyway, because that is how FoundationDB throttles. If the servers' clock got past the throttle, it would age sessions whose clients could not reconnect. |
| A client may hold 10,000 watches. | We raise that to a million. A refused watch is set again, so a test that only waits for it to fire cannot fail. Ours counts those that the server holds. |
| A watch takes no value. | The key is read first, and watched only if it is unchanged. |
| The default executor is costly. | Futures complete on the event loop. What a callback throws inside a future is swallowed, so each gets a task of its own. |
| The binding has a shutdown hook. | It would take the store from a server that is draining, so a server [does that work itself](#a-crash-at-the-exit), afterwards. |
| There is one network thread. | We have one for each loop, as above. |

### Faults

A five-minute chaos run on five processes had 44 faults. FoundationDB's processes were killed, frozen, and nine times
all killed at once, and the servers had faults of their own. Every promise held over 115,627 requests. Of the writes
that got no answer, 1,125 were found committed and 1,983 lost. At `f300184` another run had 49 faults, and every promise
held over 186,358 requests. So did they at `8e3c95a`, with the second design, over 49 faults and 174,669 requests. Taking single
shards out [found two gaps in the expiry clock](../sessions/expiry-clock.md#on-a-real-foundationdb).

The contract's suite once got an unknown outcome where nothing was being harmed. The traces of six new clusters each
showed a second recovery, 0.3 s after the first, to move roles to better places. So the answer was right, and the
fixture now waits for FoundationDB to settle after a start.

The suite's test of a jump of the versions once found a fresh version too old. We repeated the jump 39 times: after 10 of them FoundationDB
committed but answered no read for over 5 s, and after 3 the version had expired by the time it did. Making `skipPast` wait for a read that
succeeds did not help (6 of 53), since the stall can begin after that read. The contract allows these answers and a restore tries again, so the
test was wrong. It now takes a new version for each try, and a read made so succeeded after each of 55 jumps. We do not know why FoundationDB stalls.

We did not try FoundationDB on separate machines, with TLS, with its links cut or with its disks lost. Nor did we try
any version but 7.3.79. So the message for a cluster of another version has never been seen, and that for an old client
library only with a stand-in.

### Is the second design slower here?

The second design was made for the built-in store, and FoundationDB has [to derive its new calls](../architecture/richer-contract.md). So we measured it beside
`c05ab9a`. Each run had a new FoundationDB 7.3.79 of five processes (two stateless, one log, two storage; one copy, in memory) and two servers of
two loops, and was measured for 15 s. The counts are FoundationDB's own. No answer was wrong. The machine was shared, and at times overloaded.

**The storm** (`storm --sessions 1000`, at `7e01da8`) ran three times on each, by turns.

| figure | `c05ab9a` | second design |
|---|---|---|
| Sequential creates a second | 3,483 / 5,585 / 7,981 | 6,393 / 7,809 / 8,559 |
| The machine's load average, on 32 cores | 59 / 40 / 27 | 51 / 31 / 20 |
| Reads for each write | 2.51 to 2.54 | 2.24 to 2.29 |
| Commits for each write | 0.12 to 0.13 | 0.12 to 0.13 |
| Fresh versions for each write | 0.018 to 0.030 | 0.006 to 0.007 |
| Servers' CPU for each write, in µs | 218 / 218 / 200 | 215 / 194 / 170 |
| FoundationDB's | 148 / 143 / 123 | 135 / 119 / 113 |

The load fell throughout, which flatters the design that ran second, so the rates show only that it is not clearly slower.

**A small `fleet`** (`fleet --sessions 3000 --nodes 50000 --rate 1500`) gave latencies that followed the machine's load and not the design when
the two took turns: a write's p99 was 14 to 60 ms before, and 20 to 31 after. So we ran both at the same time, three times, at `282166a`.

| figure | `c05ab9a` | second design |
|---|---|---|
| Write p50, in ms | 5.2 / 3.5 / 3.8 | 5.1 / 3.4 / 3.6 |
| Read p50 | 2.5 / 1.5 / 1.6 | 2.5 / 1.5 / 1.6 |
| Write p99 | 19 / 8.6 / 14 | 19 / 12 / 8.8 |
| Write to event, p99 | 19 / 9.0 / 9.5 | 24 / 13 / 12 |
| Reads for each write | 12.2 to 12.5 | 12.7 to 13.3 |
| Commits for each write | 1.57 to 1.59 | 1.78 to 1.79 |
| Fresh versions for each write | 2.7 to 2.8 | 2.3 to 2.4 |
| Servers' CPU for each write, in ms | 2.39 to 2.50 | 2.53 to 2.59 |
| FoundationDB's | 1.48 to 1.52 | 1.51 to 1.55 |

Requests take as long as they did, but there are two small losses, which we left. **The servers use 5% more CPU, and an event's p99 was 2 to 5 ms
higher** in each of these three runs. We did not find the cause of the second. Of the extra reads, 0.5 for each write are the
[expiry clock's sample](../sessions/expiry-clock.md), which is 370 reads a second for each server whatever the load. The extra commits are probably heartbeats, which
an idle session's request now sends at once, where they used to gather for 2 ms. At 4,000 writes a second both designs were at the edge of what
the shared machine gave them, and each fell behind in some runs, so we have no comparison of their highest rates.

## Wrong guesses

The contract leaned on our store in three places. Reading FoundationDB's source found them, and the model showed none.

- **Its limits were FoundationDB's to the byte**, which left no room for a prefix, or for the four bytes that say where
  a versionstamp goes. They are now a hundredth lower on every store.
- **It counted a written key once,** as told above.
- **It gave an idle store's version its full five seconds.** FoundationDB makes a version only every two seconds when
  idle, and counts from then. The contract now allows that, and the suite still holds our store to the full time.
  Servers commit ten times a second, so the layer never meets it.

We thought that `TOO_LARGE` would be for absurd requests. Then the tests of large requests ran: a multi of 10,000
creates was refused, and so were both that fill a frame. Conflicts may be false, so such a transaction is now sent again
claiming one range, the whole prefix, for all its writes. All three then fit. It aborts whatever else is under way,
once.

### A crash at the exit

One server left a crash report: a jump to address 0 on a network thread of the client library. The report broke off
after 100 lines, and the table of methods that it had called through was a pointer into the heap, as in freed memory.
So the process was already exiting. We had turned the binding's shutdown hook off and put nothing in its place, and
even `Runtime.halt` runs the library's destructors, under threads that still use what they free.

A small program with eight busy network threads crashed so in 21 of 24 exits, and in none of 24 if it stopped
the network first. Now commands keep the hook, and a server stops the network after its drain. Nothing was at risk but
the exit status. A server that halts on a broken invariant, or cannot finish its drain, still skips this, and may leave
such a report below its own message.
