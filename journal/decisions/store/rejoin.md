# Coming back with an old or empty disk

2027-01-04 · current, but it is now [part of our own Raft](consensus.md), and [a clean stop](layout.md) or [a crash without a reboot](a-crash-is-a-pause.md) can be proved

## Problem

Raft assumes that a disk remembers. A replica that has forgotten an acknowledgement or a vote can help to elect a leader
that lacks a committed entry. All three [libraries](raft-library.md) that were tried for this lost entries that way
([given](../architecture/goals.md)). And an old disk looks exactly like an ordinary restart. The user requires that a node survives both
kinds.

## Options

1. **Give an empty disk a new identity:** add it as a learner, remove the old name, and promote it. That was [the
   plan](../architecture/starting-design.md), and had been clean in 3,000 simulated runs (given). But it does nothing for an old disk.
   It also brings changes of membership, which need a quorum just when there may be none.
2. **Hold back votes** after each restart until the log reaches the best of the peers'. That was the plan for old disks.
   But MicroRaft's leader never goes back below what a follower once acknowledged, so the log would never get there.
3. **Repair the log before Raft sees it.** On every start, ask both peers, take their highest term, copy the most
   complete log, and count the vote in that term as cast. This is close to the recovery of Viewstamped Replication.

## Choice

We took the third. Whatever the replica once acknowledged was in the leader's log too, and whoever it voted for has that
term. So afterwards it keeps every promise that it forgot, and Raft never learns that anything happened. An empty disk,
an old one and a flipped bit all take one path (`lane/Rejoin`), which every ordinary restart exercises. It also asks
less of the log, because nothing that a crash can do to a half-finished repair matters.

### The price

A restart needs *both* peers, since either could be the only other holder of an entry. With one node down, restarting a
second stops that Raft group, where plain Raft would go on and usually be right. We chose never to be wrong.
`force-rejoin` is the operator's way out, and says what it risks.

A replica that knows that it has lost something, because its term's file is gone, does not count as a witness. With two
such replicas, the group waits for the operator. Two *old* disks at once cannot be detected.

### Torn or damaged?

A bad record at the end of the log is normally a torn write, and is cut off. But a loss of power can also keep a later
sector and lose an earlier one, so a good record after a bad one does not prove damage. Each record therefore says how
much of the log had been synced when it was written. Damage is proved only by a later record which says that the bad one
was synced. A lone node then stops, and one with peers repairs itself. Nothing can speak for a lone node's very last
sync, but an idle log is written again within 100 ms.

### Whose disk?

Cluster names repeat, so the first node draws a random id when all disks are empty. A node reads none
of its data until most nodes show the same id. Without that wait, a foreign checkpoint would answer
reads at our versions.

## Wrong guesses

We had not thought of a node that comes back after `force-rejoin` has given up writes which it still holds. It disagrees
with its peers for good. Brought back unwiped, one showed 396 keys where the others showed 20, at the same version. It
now stops when the most complete log lacks an entry that it knows to be committed. That catches only the usual case: a
node that has applied the lost writes without holding their Raft log cannot tell.

We took the committed layout for a recent one. But a node notes how far the log has committed only with its next entry. One that took five layouts in a batch and then
lost power waited for two voters that had since been removed, its peers took its word, and **the store stayed down for good**. The simulator found that when an unrelated change
had shifted its timing, after 10,000 seeds had passed. A leader proposes a layout only once the last has committed, so a node now counts only the newest two in its log.

The simulations found no wrong answer, but they found waits that we had not seen. A follower that was copying from a
leader that died withheld its vote for a second. And the copy of a checkpoint waited two seconds for a dead peer, while
commits waited for it.
