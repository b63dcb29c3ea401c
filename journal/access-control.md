# Access control

**The problem.** ZooKeeper checks an ACL in the one process that orders all writes. Here a write is decided
from a snapshot, perhaps on another server, and its events are sent later by a third. A write admitted under
an ACL that was replaced before it committed is a wrong answer, and `fleet` was allowed to lose 5%.

## Writes and reads

An ACL lies in its node's identity, which every operation had already read and depended on. So a check is
a function of the draft, and a `setACL` that gets in between aborts the write. The open ACL is stored as no
bytes, so checking it is a test of a length. Only a delete pays anything: it had read its parent, and now
also conflicts on it.

| where a client's ids live | fault |
|---|---|
| In the session's state in the store. | A commit for each login, a read for each write, and they would outlive their connection. |
| At the origin only, which checks before it forwards. | The check would not be in the transaction. |
| **In the connection, and in each order that it sends.** | Some 25 bytes more in a forwarded order, and the peer port must be trusted. It had to be already. |

A herd's reads share one reply. That would have handed a protected node to whoever asked in the same turn
as someone who may read it, so the check now comes before the sharing.

**The cost** is below what we could measure. `fleet` ran on the commits before and after at the same time, on the
same busy cores. These are us of CPU for each write, in the store and in the servers:

| writes a second | before | after |
|---|---|---|
| 5,000 | 338 and 201 | 330 and 199 |
| 2,500 | 511 and 268 | 509 and 265 |
| 2,500 | 659 and 343 | 675 and 351 |

In later profiles the checks and limits together were 1 to 2% of a server. Nodes with other ACLs than the open one
were not measured: each check decodes the list. [A later measurement](what-the-features-cost.md) covers all the features together.

## Events

ZooKeeper filters an event by the ACL that the node had at the change. By the time that we send one, the node
may have another ACL, or be gone. So looking it up is both a read and wrong. The writer cannot filter either,
since it does not know its followers' ids, and a crowd has one entry. So **the entry carries the ACL**, which for
open nodes is nothing, and the connection filters.

**What I missed.** That multiplies. With a 64 kB ACL and one persistent watch, a multi of 40,000 sets decodes the
list 40,000 times and would log gigabytes. I found it while writing down the limits, and its test did not end in
170 s. By arithmetic, one delete that fires every possible watch would not fit in a transaction either, which for
cleanup is a broken invariant. Now a caller judges each list once, a long list goes to the shared log alone, and
a draft stops growing once it is too big. The test takes 3 s.

## A stream of setACL starved others

This was suspected from reading. My first test, sixteen clients setting one ACL flat out, **passed**: in the
model store all commits are equally quick, so the victim soon wins a race. Once each of its commits was held for
30 ms, as on a slow link, no create, delete or set ever got through, and a dead session's lock never went.

A contended node gets a mark that sends all its writers to one owner. But a new ACL leaves no zxid, so nobody saw
why they had been aborted, and writing the mark depended on the identity too.

| option | fault |
|---|---|
| Every `setACL` marks its node. | A busy node renews its mark for good, and securing a tree would mark all of it. |
| The ACL in a key of its own. | One more key to read and to conflict on, for everyone. |
| **A job that has been aborted notes its nodes' aversions, and compares them next time.** | A victim needs three attempts. |

Marking and cleanup now depend only on the node's *existence*: a key that is never written, in the range that a
delete clears. Cleanup still depends on an ACL if somebody follows the change, but gives that up along with its
followers after two conflicts. So in a storm its event may go by an ACL that is one attempt old. A lock that
outlives its owner would be worse.

## Compared with ZooKeeper

The differential test has a run in which sessions log in and ACLs bite. It agreed at the first try. It leaves out
two things. ZooKeeper judges a write pipelined behind a `setACL` by the old list (41 times in 50, measured before
the project began), so a burst ends there. And nobody moves, because a withheld event spends a watch at the
server but not at the client, which lists it again.

The stock client found one bug. A failed SASL login must be answered with an error *and* a null token. Without
the token, the Java client never learns that it failed, and reconnects for ever.

## Limits

ZooKeeper allows 60 connections from an address. One NAT, or one process of `bench`, has 15,000. We allow 30,000,
which is just above the ports that a default Linux has to give. That guards little until an operator lowers it,
but a default that locks out a fleet is worse.

Past the limit on unfinished handshakes the *oldest* is closed. Refusing the newest would let anyone who holds
that many sockets keep all others out.

The limit on watches counts follows, since those are what costs memory, and a read of a missing node leaves one
too. The refusal is `BADARGUMENTS`, because older clients do not know ZooKeeper's code for quotas.
