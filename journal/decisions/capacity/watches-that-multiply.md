# Watches that multiply

2027-01-05 · current

This amends [standing-watches.md](../watches/standing-watches.md) and [feeds.md](../watches/feeds.md).

## Problem

An independent check of `c05ab9a` gave us three ways in which a small request cost a multiple of something large.

- 155,000 persistent watches on paths of 1 kB put every 2 GB server into a crash loop. Each loop kept every path, and read all of them at one
  version before its first write. In virtual time we measured that with 30,000 of them and a store 50 ms away, a new server never
  answered a handshake.
- Under 33 nested recursive watches, one `setData` of a node with a 64 kB ACL wrote 7 MB. The ACL was copied into the feed and into the
  history of every watch.
- A session that reconnected more often than every one and a half timeouts never trimmed its log.

## Options

These were weighed on paper, and only the choices were built.

| for the copy of the watches | why, or why not |
|---|---|
| A limit on persistent watches in the cluster | One client could use it up for all, and a server must cope with whatever is in the store anyway. |
| An exact set of hashes | It is 60 times smaller, but still grows with the store in every loop. |
| **A Bloom filter of 256 kB** | The copy was always allowed to name watches that have no subscriber. A wrong "perhaps" costs one read. |

| for the ACL | why, or why not |
|---|---|
| Store only a hash of it, and the ACL in a table | Delivering an event would need a read, and the table would need collecting. |
| **One feed row for a change, to which the histories refer** | The feed and the histories are trimmed together already. Only catching up pays a read. |

## Choice

A notice is now two keys: a fingerprint, which loops read, and the path, which only trimming reads. A loop that has missed some says
"perhaps" of every watch, and rebuilds its filter in the background, so no write waits for the load. By calculation the filter is wrong for
one watch in 1,800 with 60,000 persistent watches, and for one in two with a million.

A row of the shared feed names its watches by a mask of bits, since they can only be on the node or its ancestors. The same `setData` now
stores under 80 kB, which `AmplificationTest` checks.

A reconnect trims the log through the last zxid that its client has seen. For a client that admits to none, it trims what is older than
the shared feed would keep, which is six minutes and a half by default.

## Wrong guesses

A change went to the shared feed for every watch past its third that the copy *named*. With a filter that can say "perhaps" of everything,
every write three levels deep would have gone to every server. It now counts only watches that have subscribers.
