# ClickHouse Keeper's requests

2027-01-10 · current

## The problem

ClickHouse is among the heaviest users of this protocol, and our guide sent its users away. It works with a plain ZooKeeper, but some features refuse to,
and the rest send half as many requests again. There was a fault too. ClickHouse learns what it may send from `/keeper/feature_flags`, which to us was ordinary data.
A model that played a ClickHouse user created `/keeper/api_version`, and its inserts then looped through new sessions.

All facts about Keeper come from reading its source, and from the client of 26.7 in npm's `chdb`. [The guide](../../../docs/develop/clickhouse.md) says which is which.

## The decisions

**`/keeper` has no rows.** To add it to the built-in nodes would have changed every listing of `/`, and every backup and export. So a read of such a path also reads the stored `/keeper`.
If there is none, and the format is 0.6, it gets constants. One rule so covers an old tree with data there, an import that brings some, and a cluster that still runs beside 0.5.

**The requests themselves do not wait for the format.** They write only old forms. The one danger is that a batch is forwarded to an owner that runs 0.5, and cannot read it. Until the confirmation such a batch is its own server's, which can only cost conflicts.

**A step that may do nothing keeps its refusal inside the server.** Try remove, create if not exists and remove recursive all answer OK whether or not they changed anything. Had the operation said OK, the audit log would have shown deletes that never happened,
and anybody could have turned over the files that are kept for real changes. So the reply has the true error through receipts, forwarding and the audit log, and loses it as it leaves. Try remove then needs no class at all: it is `Delete`, with three tolerated errors.

**A recursive remove finds out what to read as it goes.** All other writes name their nodes, and are weighed before they are decided. We first planned to walk the subtree twice, once to weigh it.
But that walk sees the stored tree, and an earlier step can bring the subtree under its limit, after which the second walk would read unweighed. So the execution itself is weighed, against 48 MB, on the bulk loop.
Whatever is too heavy or too large becomes `NOTEMPTY`, at which ClickHouse deletes in pieces.

It depends on each node's identity and children, and not on data, so a stream of sets does not hold it up. Creates within the subtree do, and no contention mark can route nodes that a request does not name. After 2 s it is `NOTEMPTY` too.
Its first form also made the refusal of too many nodes depend on what it had counted, so a busy directory would have kept that refusal waiting for those 2 s. It now reads at a fresh version, and such a refusal depends only on the root.

**Which multi read a connection gets is a guess,** and the first one that is no choice among ZooKeeper's own ways. Keeper's failed step has its own type and no body. ZooKeeper's has the type -1 and a body, at which ClickHouse throws `std::bad_cast`. No form suits both.
The read of the flags alone would misjudge a Java client that browses the tree. ClickHouse reads them first of all, and always allows a read-only server, so we ask for both. A Java client that does both is still misjudged. We found nothing else that differs on the wire.

**The handshakes are translated below the frames.** Long xids change every header, the tracing context lies outside a frame's length, the extra bytes of the handshake lie outside its own, and compression wraps the whole stream.

| Option | Cost |
|---|---|
| Long xids through `Call`, the outbox and the checks | Four more bytes and a branch for every client's every request, and it solves only one of the three. |
| A wrapper of `Link`, frame by frame | The link cuts frames by their lengths, so it would already have cut them wrongly. |
| **A handler in Netty's pipeline, from stream to stream** | Such a link loses the reads and writes that go past Netty. Others pay one check at their first frame. |

So `serve` and `lifecycle` know nothing of it, and `CostTest` is unchanged. Only 30 bits of a long xid go on, and a reply's is the nearest to the last request's, which needs no table.
LZ4 can expand a read 255 times, so the handler passes on 64 kB at a time, and only while the link would read. ClickHouse's checksum is CityHash 1.0.2, and we found that only in ClickHouse's own Java library.

## Checking them

A second checker, with a subtree of its own, would have seen no events and no other clients. So the new requests go to the nodes that all clients fight over. A step that may do nothing
is, to the checker, a write in doubt at exactly one zxid, and a read of what it left. A listing with details is a read of each of its nodes. They come with `--keeper-clients`, so that the old seeds remain the same runs.

Of 300 seeds with a standby and an archiver, four failed, all alike: a watch on children got `CHILDREN_CHANGED`, where the checker wanted `DELETED` at the same zxid. The server was right, since children go first.
The checker had never met two changes of one zxid whose order no step of a multi told it. With that order added, the same four runs pass, and so did 230 new seeds, 80 of them with pile-ups.
Three minutes of `chaos --keeper-clients` on real processes had 17 faults, 150,000 requests and 3,427 such steps, and every promise held. On a real cluster of 0.5 and 0.6 there were no flags until the confirmation, and `chdb` worked before and after.

Three planted defects show that the checker can fail, each within a few seeds: a remove that spares children, a check that ignores the data's fields, and a multi read that sets no watch.
It does not check that a filter leaves anything out, a second page, or that a refused Stat had really changed. `KeeperTest` and `PagesTest` do.

We could not make `chdb` send 500, 501 or 504 to 507, though we tried stored functions, named collections, workloads and transactions.

## What they cost

One store node and one server on six cores, with a machine's load of 70 to 100 from other work, and nodes of 50 bytes. These are medians in milliseconds, of a run before the fixes and one after. Differences of a factor of two are noise.

| Request | 10 nodes | 1,000 | 10,000 | Larger |
|---|---|---|---|---|
| Plain `getData`, and plain create, of one | 0.11, 0.16, and 0.62, 3.98 | | | |
| Multi read of data | 0.16, 0.15 | 3.4, 3.9 | 30, 46 | |
| Multi read of lists | 0.27, 0.16 | | | |
| List with Stats and data | 0.26, 0.22 | 4.7, 5.2 | 49, 36 | 50,000: 172, 177 |
| List recursive | 0.29, 0.24 | 4.1, 4.4 | 39, 37 | 89,000: 298, 305 |
| Remove recursive | 1.1, 4.0 | 13, 21 | 93, 78 | A chain of 100: 27, 21 |
| A multi of plain deletes | | 16, 15 | | |
| 501, 502, 504 and 505, of one | 0.49 to 1.22 | | | |

| Refusal | Milliseconds |
|---|---|
| Remove recursive of ten million children | 0.66, 0.41 |
| The same of a tree of 89,000, with no limit and with ClickHouse's 1,000 | 32, 28, and 2.7, 3.7 |
| List with Stats of ten million, and list recursive | 2.2, 0.67, and 2.4, 2.5 |

One client removed 540 to 925 subtrees of six nodes a second, and 64 clients 5,600 to 6,600, all through one server's bulk loop.

The worst gap was in [the pages](listing-with-a-cursor.md#wrong-guesses). The next was in trips: a multi read made one for nothing, one for its nodes and one for their children. It now makes one in all.
