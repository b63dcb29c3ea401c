# A turn's reads are one batch, and each is executed once

2027-01-08 · current

## Problem

A read went the way that the server's own reads go. It was a function of a read view, run once to miss and once to answer, weighed both times, and wrapped in six closures. Its node was decoded into copies, and encoded again through Jute.
A value of over 16 kB took a second trip, and each name of a listing became a key, a string and bytes again.

## Options

| question | option | why, or why not |
|---|---|---|
| What is read? | Whatever a first run misses. | It is general, and costs a map entry and a second run for each read. |
| | **What the arguments say:** one scan of the node, and one of its children for a listing. | A getData's scan goes on through the chunks, so up to 170 kB come in one trip. |
| What if that is not enough? | A second stage in the batch. | It would be a third way to read. |
| | The bulk loop. | Every small multi-read of a server would share one thread. |
| | **A ladder of allowances over a read view,** of which the lowest is on the session's own loop. | It also serves multi-reads, counts and quotas. The first trip is wasted: at most 90 kB of a megabyte. |
| How does a herd share? | A hash map of paths. | It costs every read an entry. |
| | **A table of 256 recent requests, with one probe.** | A collision costs only a second scan, so chosen paths can do no harm. Those who pass the ACL share one reply. |

Both ways call the same `Read.check` and `Read.reply`, so ZooKeeper's rules are written once.

## What it gains

`CostTest` counts the bytes that a server allocates for a whole read, without the store's client and the sockets. Its figures have 4% added.

| | alone | in a crowd |
|---|---|---|
| Before | 5,300 | 3,700 |
| This change by itself | 3,500 | 2,900 |
| With the flat connection, the decoding in place and the nodes without copies | 1,800 | 1,300 |

We profiled one real server with one loop, on six cores of a crowded machine, at a hundred reads for each write. It was saturated at 65,000 reads a second. Over half of the time of its loop and its store client was in the calls that read and write sockets, and about a tenth in this path.
It allocated 2.1 kB for a read, so the aim of under 1 kB is missed. The store's message and the reply's body are 0.6 kB of that, and the rows, pages and queries of the store's client about as much. The node's three records are 150 bytes, and the scan's two keys and its range 200.

What is left to try is a scan that names only a group and two items, and rows as a cursor over the message. Both change the store's contract. By that profile they would save a third of the bytes, and under a tenth of the time.

## Counting descendants

getAllChildrenNumber read each node for its count of children, and so its data too. It refused 20,000 nodes of 10 kB as too large. It now lists each node's children, which reads only names, and takes one trip for each level in place of two.
