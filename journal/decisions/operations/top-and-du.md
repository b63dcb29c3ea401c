# Counting load only while somebody looks, and sizes by a walk

2027-01-08 · current

## Problem

Two clients filled a store in 14 s, and nothing showed who they were or which subtree held the room. The console's hottest paths misled.
They kept single paths, so a flood over a directory's children vanished, and they dropped a path that the viewer could not read. A quiet path then led the list.

All figures here are from six cores of a busy machine, which the store, the servers and the clients shared. They are rough.

## Load

| Option | Verdict |
|---|---|
| Counters in each connection, and the difference of two censuses. | Not built. Every request pays, a connection that closes takes its counts along, and paths need something else. |
| Keep the sample of one request in 16, and add clients and ancestors to it. | Not built. It cost 41 ns a request for ever, and sees a client with ten large writes a second in only half of all seconds. |
| **Count everything for one second, in an object that exists only then.** | Chosen. Otherwise a reply or an event costs one test of a field. The old sample is gone. |

A scrape of `/metrics` begins a count and reports the one before, so it never waits. At one scrape in 15 s that looks at as many requests as the sample did, but misses a burst between two counts.

With 15,000 sessions and 20,000 requests a second, a server took 5.5 and 4.3 s of CPU in six seconds unwatched, and 5.4 and 4.7 s while it was asked without a pause.
The very first six seconds of looking took 7.3 s beside 4.2. We take that for the compiler's work, and did not profile it.

**Paths are folded into their parents** when a loop has 4,096 of them: each with under 1/256 of every measure. So every request stays in the sum of some ancestor.
The usual report of hierarchical heavy hitters takes listed children out of their parent's figure. That fails the case that we began with: a flood over 20 children
is 20 rows of under 5%, below a quiet path with 9%. So a row includes all below it, and is left out only if one child has nine tenths of it.

**What ACLs hide is added up** below the last ancestor that the viewer may read. The totals gave that much away already, and no name is shown.

## Sizes

| Option | Verdict |
|---|---|
| A counter for each ancestor, kept by each write. | Not built. Every write pays an add for each level, and a set without a version does not know the length that it replaces. |
| One scan of all keys with the path's prefix. | Not built. It suits FoundationDB. But the built-in store hashes its groups, so each page of such a scan visits every group. |
| Estimate from a sample of children. | Not built. The one large subtree among ten thousand small ones is just what is looked for. |
| **Walk the tree, in up to 16 batches of 512 reads.** | Chosen. It is exact, needs no new key, and works on both stores and in a full one. |

A node's scan has a limit in bytes, and the store says how large the row is that did not fit. So large data stay where they are.
The estimate behind `zk_approximate_data_size` now uses the same walk, slowly.

| Tree | `signalbox du`, with the start of its JVM |
|---|---|
| 3,000,000 nodes of 200 bytes | 6.4, 5.9 and 3.9 s |
| The same and 87,840 nodes of 10 kB, which filled the store | 5.0 and 5.2 s |
| Only those 87,840, which have 838 MB | 1.9 s, of which the walk took 0.7 |
| One directory of 500,000 | 2.1 s |

The walk keeps fewer batches in flight once one takes 15 ms. A lone reader's p99 was 4.1 ms before, and 11.3, 8.7 and 4.9 ms during the first three walks.

**A wrong guess:** that a page ends early only at its limit. The contract allows any short page, and the model store's first one broke the walk.

**Tests.** `PathLoadsTest`, `InspectorTest`, and `ConsoleTest` in Chromium.
