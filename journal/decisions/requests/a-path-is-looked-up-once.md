# A path is looked up once

2027-01-08 · current

## Problem

On the main job at 60,000 writes a second, the servers' own handling of requests took about a quarter of their CPU, and no method had over 1.2%. The largest parts were finding a path's rows in a read view and in a transaction, 2.3%, and walking paths by the character, 1.7%.

## What was built

1. **A read view keeps a path's node and its subscribers in one `Site`,** to which the transaction's entry refers. A list is searched from where the last search ended, since writes are decided in the order in which they asked.
2. **A path is encoded once,** by the library. Its keys for subscribers, for its parent's list and for its owner are derived from those bytes. Plain paths are found valid eight bytes at a time. A read does not check its path at all, since no node is at an invalid one.
3. **A change that nobody hears of** makes no `Change`.
4. **A page's rows stay in their message** (`MessageRows`). The thread that talks to the store made an object for each row, and four in a message of over 128 kB.
5. **Big data go from their rows into the reply.** They were copied three times, and the reply was made anew at each trip.
6. **A scan names its group once,** in the format 0.4. By arithmetic that is about 190 bytes less to the store for a write of the main job.

These are the bounds of `CostTest`, in kB for the whole server, which sees only the first three.

| In a crowd | A set | A watch, a set and its event | A lock cycle |
|---|---|---|---|
| Before | 4.3 | 8.1 | 18.4 |
| [One receipt](one-receipt-for-a-transaction.md) and [one read](one-read-for-a-turn.md) | 4.0 | 7.6 | 16.5 |
| Steps 1 and 3 | 3.6 | 6.7 | 14.6 |

Step 2 adds a few short-lived copies. In a small profile of the main job, walking paths no longer shows, and the searches take 0.7%.

## Other workloads

Eight sessions of the stock Java client each kept one request in flight, against one server and one store node, on six cores of a crowded machine. Each cell is one run of 3 s after 3.5 s, with a profiler, so only large differences mean anything. They are the server's µs for a request.

| | Before | After steps 1 to 5 |
|---|---|---|
| getChildren of 1,000 | 322 | 359 |
| getChildren of 20,000 | 8,622 | 6,659 |
| getData of 100 kB | 207 | 247 |
| getData of 900 kB | 2,944 | 2,054 |
| setData of 900 kB, two sessions with pauses | 5,571 | 5,857 |
| A multi of 1,000 sets | 7,242 | 6,228 |
| A multi of 1,000 creates with a digest ACL, or of their deletes | 6,788 | 6,604 |
| A read-only multi of 500 | 1,537 | 1,356 |

Large values are now mostly copies in the links, and the zeroing of their arrays. A multi costs 6 µs a step, with a flat profile. The largest reads and multis run on the one bulk thread of a server, which bounds them.

At a hundred reads for each write, 500,000 reads a second were offered by 30,000 sessions on 32 quiet cores. Before and after, 438,000 to 486,000 were answered. The generator itself fell as far behind as the p99, with 9 cores idle, so the runs show nothing of our p99.
The servers took 23 to 27 µs for a read, and the store 5 to 6.

## What is left

The goal was 4 kB for a write of the main job, and half the CPU for our own code. Neither is near. A write's 1.85 reads alone bring their data in a frame and copy them into a reply.

| Next | Share of a server's CPU that it touches |
|---|---|
| A transaction that is built as the store's bytes, with no `Key` or `Mutation` | About 7%. Every store and fake would have to decode it. |
| A session's watches in a flat table, so that an event does not go through a map, a node, a `Watch` and its string | 1.7% |

## Wrong guesses

- Alone, a loop over a path's characters takes 15 ns. In the server it took about 130, and 2.2% of a storm. We never found out why.
- We expected the compiler to leave out the short-lived rows. It did not while one was kept in a variable across a loop. We removed that, but did not profile it again.
