# Access control

2027-01-04 · current

## Problem

ZooKeeper checks an ACL in the one process that orders all writes. Here a write is decided from a read, perhaps on
another server, and its events are sent later by a third. A write that is admitted under an ACL which was replaced
before it committed is a wrong answer. And the main job, `fleet`, [was allowed to lose 5%](../architecture/goals.md).

## Options

| where a client's identities live | fault |
|---|---|
| In the session's state, in the store. | Each login is a commit, each write needs a read, and the identities would outlive their connection. |
| Only on the client's own server, which checks before it forwards a write. | The check would not be in the transaction. |
| **In the connection, and in each request that it forwards.** | A forwarded request has some 25 bytes more, and the port between servers must be trusted. It had to be already. |

| who filters events | fault |
|---|---|
| The server that sends one looks up the node's ACL. | ZooKeeper goes by the ACL that the node had at the change. By now it may have another, or be gone. So this costs a read and is wrong. |
| The writer filters. | It does not know its subscribers' identities, and a crowded watch has one entry for all. |
| **The entry carries the ACL, and the connection filters.** | For open nodes it costs nothing, but [it multiplies](#events). |

## Choice

An ACL lies in its node's identity key, which every operation had already read and depended on. So a check needs no new
read, and a `setACL` that gets in between aborts the write. The open ACL is stored as no bytes, so checking it is a test
of a length. Only a delete pays anything: it had read its parent, and now also conflicts on it.

A [herd's](../watches/herd.md) reads share one reply. That would have handed a protected node to whoever asked in the same turn as
someone who may read it, so the check now comes before the sharing.

The cost is below what we could measure. `fleet` ran on the commits before and after at the same time, on the same busy
cores. These are µs of CPU for each write, in the store and in the servers:

| writes a second | before | after |
|---|---|---|
| 5,000 | 338 and 201 | 330 and 199 |
| 2,500 | 511 and 268 | 509 and 265 |
| 2,500 | 659 and 343 | 675 and 351 |

In later profiles the checks and limits together were 1 to 2% of a server. Nodes with other ACLs than the open one were
not measured, and there each check decodes the list. [A later measurement](../../measurements/what-the-features-cost.md) covers all the
features together.

### Limits

ZooKeeper allows 60 connections from an address. One NAT, or one process of our benchmark, has 15,000. We allow 30,000,
which is just above the ports that a default Linux has to give. That guards little until an operator lowers it, but a
default that locks out a fleet is worse.

Past the limit on unfinished handshakes the *oldest* is closed. Refusing the newest would let anyone who holds
that many sockets keep all others out.

The limit on watches counts subscriptions, since those are what costs memory, and a read of a missing node leaves one
too. The refusal is `BADARGUMENTS`, because older clients do not know ZooKeeper's code for quotas.

### Compared with ZooKeeper

[The comparison](../testing/comparing-with-zookeeper.md) has a run in which sessions log in and ACLs refuse them. It agreed at the
first try, but leaves out two things. ZooKeeper judges a write that is pipelined behind a `setACL` by the old list (41
times in 50, [given](../architecture/goals.md)), so a burst of requests ends there. And nobody reconnects, because a withheld event
spends a watch at the server but not at the client, which lists it again.

The stock client found one bug. A failed SASL login must be answered with an error *and* a null token. Without
the token, the Java client never learns that it failed, and reconnects for ever.

## Wrong guesses

### Events

We missed that an ACL in every entry multiplies. With a 64 kB ACL and one persistent watch, a multi of 40,000 sets
decodes the list 40,000 times and would log gigabytes. We found it while writing down the limits, and its test did not
end in 170 s. By arithmetic, one delete that fires every possible watch would not fit in a transaction either, and
cleanup must always fit. Now a request judges each list once, a long list goes only to the shared feed, and a
transaction stops growing once it is too big. The test takes 3 s.

### A stream of setACL starved others

We suspected this from reading. Our first test, with sixteen clients setting one ACL flat out, **passed**: in the model
store all commits are equally quick, so the victim soon wins a race. Once each of the victim's commits was held for
30 ms, as on a slow link, no create, delete or set ever got through, and a dead session's lock never went.

A contended node gets a mark that sends all its writers to one owner. But a new ACL leaves no zxid, so nobody saw why
they had been aborted, and writing the mark depended on the ACL too.

| option | fault |
|---|---|
| Every `setACL` marks its node. | A busy node renews its mark for good, and securing a tree would mark all of it. |
| The ACL gets a key of its own. | Everyone has one more key to read and to conflict on. |
| **A write that has been aborted notes its nodes' ACL versions, and compares them next time.** | A victim needs three attempts. |

Marking and cleanup now depend only on the node's *existence*, through a key that is never written and lies in the range
that a delete clears. Cleanup still depends on an ACL if somebody subscribes to the change, but after two conflicts it
depends on neither the ACL nor the subscribers. So in a storm its event may go by an ACL that is one attempt old. A lock
that outlives its owner would be worse.
