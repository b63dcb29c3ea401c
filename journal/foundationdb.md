# The same layer on FoundationDB

The [contract](store-contract.md) was written from FoundationDB's documents, and the layer had run only on our store and on
a model. This is what happened on 7.3.79. No promise broke, and the layer changed by two lines.

## What the real one showed

The contract leaned on our store in three places. Reading FoundationDB's source found them, and the model had none.

- **Its limits were FoundationDB's to the byte**, which left no room for a prefix, or for the four bytes that say
  where a stamp goes. They are now a hundredth lower on every store.
- **It counted a written key once.** FoundationDB counts it three times, since it is also a range to conflict on, and
  adds its own records. Counting so on every store would have refused multis that ZooKeeper and our store take. So a
  store may now answer `TOO_LARGE`, and the committer splits the fold. Those are the two lines.
- **It gave an idle store's version its full five seconds.** FoundationDB makes a version only every two seconds when
  idle, and counts from then. The contract now allows that, and the suite still holds our store to the full time.
  Servers pulse ten times a second, so the layer never meets it.

I thought `TOO_LARGE` would be for absurd requests. Then the tests of large requests ran: a multi of 10,000 creates was
refused, and so were both that fill a frame. Conflicts may be false, so such a transaction is now sent again claiming
one range, the whole prefix, for all its writes. All three then fit. It aborts whatever else is under way, once.

## The traps

| | |
|---|---|
| Zxids. | [An entry of their own](zxids-on-foundationdb.md). |
| Unknown results. | The binding's retry loop could repeat a write, so commits never use it. A timeout is unknown too. [Receipts](exactly-once.md) do the rest. |
| The version jumps by 100 s at a recovery, and stalls outlast sessions. | Nothing to do: [ages](time-and-expiry.md) come from pulses. A test kills the cluster for three timeouts, and the lock is still held. |
| A blind write needs no fresh version. | It gets one anyway, because that is how FoundationDB throttles. Pulses that got past it would age sessions whose clients could not reconnect. |
| 10,000 watches. | Raised to a million. A refused watch is set again, so a test that only waits for it to fire cannot fail: ours counts those that the server holds. |
| A watch takes no value. | The key is read first, and watched only if it is unchanged. |
| The default executor. | Futures complete on the loop. What a callback throws inside a future is swallowed, so each gets a task of its own. |
| The binding's shutdown hook. | It would take the store from a server that is draining, so a server [does its work itself](#a-crash-at-the-exit), afterwards. |
| One network thread. | One for each loop, by the library's own copies of itself. |

**Threads.** At first each loop had its own, and the storm made 3,837 / 4,481 / 4,765 creates a second. But one loop owns
the parent, and reads three ranges for each create, so its thread was the busiest by far. With every call taking the
next thread in turn it made 5,587 / 5,010 / 5,076. The [machine was shared](../docs/performance.md#on-both-stores).
Later an owner [stopped reading for each create](sequential-storm.md), and the storm made 6,524 / 6,360 / 6,105.
On cores with five times more work than they could do, the storm made 681: it is one round trip after another.

## Faults

A five-minute chaos run on five processes had 44 faults: FoundationDB's processes killed, frozen, and nine times all
killed at once, and the servers' own. Every promise held over 115,627 requests. Of the writes that got no answer, 1,125
were found committed and 1,983 lost.
At `f300184` another had 49 faults, and every promise held over 186,358 requests.

The contract's suite once got `Unknown` where nothing was being harmed. The traces of six new clusters each showed a second
recovery, 0.3 s after the first, to move roles to better places. So the answer was right, and the fixture now waits for
FoundationDB to settle after a start.

## A crash at the exit

One server left a crash report: a jump to address 0 on a network thread of the client library. The report broke off
after 100 lines, and the table of methods that it had called through was a pointer into the heap, as in freed memory.
So the process was already exiting. I had turned the binding's shutdown hook off and put nothing in its place, and
even `Runtime.halt` runs the library's destructors, under threads that still use what they free.

A small program with eight busy network threads crashed so in 21 of 24 exits, and in none of 24 if it stopped
the network first. Now commands keep the hook, and a server stops the network after its drain. Nothing was at risk but
the exit status. A server that halts on a broken invariant, or cannot finish its drain, still skips this, and may leave
such a report below its own message.

## Not tried

FoundationDB on separate machines, with TLS, with its links cut or its disks lost. Any version but 7.3.79: the message
for a cluster of another version has never been seen, and that for an old client library only with a stand-in.
