# An exact count of nodes, for one atomic add

2027-01-05 · current

## Problem

[The first design](monitoring.md) counted nodes by walking the tree at 2,000 a second, so that no write paid for it. With
3 million nodes, `znode_count` rose for 25 minutes after every start of a server, and was up to an hour old after that. An
operator checks that number right after a migration, and alerts on its falling.

The same operator found a second wrong figure. Behind one pipeline of 100,000 creates, a server reported 2,048 requests
outstanding and a mean latency of 123 ms, while the client waited 3.2 s (figures that we were given). Requests in a
connection's backlog had no time of arrival.

## Options

We built only the last.

| Option | For and against |
|---|---|
| Walk faster after a start | Each restart reads the whole tree, just when the other servers have its clients. It is still wrong for a minute. |
| Keep the last walk's result in the store | Right at once after a restart, but not after an import, and as old as before. |
| Scan all lists of children | The contract calls a range across groups slow, and it is still 3 million rows. |
| **An atomic add in each transaction that creates or deletes** | Exact at every version, on any store. |

## Choice

`Nodes.write` is the one place through which a node comes or goes, whether by a request, an expiry or an import. It now
adds to one of 32 counters. A transaction has one such add however many nodes it touches, and both the nodes and the
ephemerals are in it. That is one more mutation of about 13 bytes, where a lone create already had six or more. A set has
none, and an add never conflicts. We counted that cost and did not time it. Every seed of the simulator now ends by
comparing the counters with the nodes that are there.

A set does not read what it replaces, so no write can keep the size of the data. `approximate_data_size` is now the exact
count times the mean size that the slow walk has found. A server that has never reached the store leaves all three out,
since a zero would set off alarms.

Each frame in a backlog now carries its time of arrival, which takes 8 bytes more. Only the statistics use it. The rule
by which a reply waits for a heartbeat keeps its own, later, time.

## Wrong guesses

The first design held that a count an hour old "suits an alert on growth". It does not suit the minutes in which
anybody looks at it.
