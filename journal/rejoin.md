# Coming back with an old or empty disk

Raft assumes that a disk remembers. A replica that has forgotten an acknowledgement or a vote can help
elect a leader that lacks a committed entry. Before the project began, all three libraries tried lost
entries that way. And an old disk looks exactly like an ordinary restart.

## Options

1. **A new identity for an empty disk**: add a learner, remove the old name, promote. That was the
   plan, and had been clean in 3,000 seeds. But it does nothing for an old disk, and brings membership
   changes, which need a quorum just when there may be none.
2. **Hold back votes** after each restart until the log reaches the peers' best. That was the plan for
   old disks. But MicroRaft's leader never goes back below what a follower once acknowledged, so the
   log would never get there.
3. **Repair the log before Raft sees it.** On every start, ask both peers, take their highest term,
   copy the most complete log, and count the vote in that term as cast. This is close to Viewstamped
   Replication's recovery.

We took the third. Whatever the replica once acknowledged was in the leader's log too, and whoever it
voted for has that term. So afterwards it keeps every promise that it forgot, and Raft never learns
that anything happened. An empty disk, an old one and a flipped bit
are all one path (`lane/Rejoin`), which every ordinary restart exercises. It also relaxes the log:
nothing that a crash can do to a half-finished repair matters.

## The price

A restart needs *both* peers, since either could be the only other holder of an entry. One node down
and a second restarted stops the lane, where plain Raft would go on and usually be right. We chose
never being wrong. `force-rejoin` is the way out, and says what it risks.

A replica that knows it has lost something (no term file) does not count as a witness. With two such,
the lane waits for the operator. Two *old* disks at once cannot be detected.

If forcing did lose writes, a node that still has them disagrees with its peers for good. Brought back
unwiped, one showed 396 keys where the others showed 20, at the same version. It now stops when the
most complete log lacks an entry that it knows to be committed. That catches the usual case only:
a node that has applied the lost writes without holding their lane cannot tell.

## Torn or damaged?

A bad record at the end of the log is normally a torn write, and is cut off. But power loss can also
keep a later sector and lose an earlier one, so "a good record follows" does not prove damage. Each
record therefore says how much of the log had been synced when it was written. Only a later record that
vouches for the bad one proves damage. A lone node then stops, and one with peers repairs. A lone
node's very last sync cannot be vouched for, but an idle lane writes again within 100 ms.

## Whose disk?

Cluster names repeat, so the first node draws a random id when all disks are empty. A node reads none
of its data until most nodes show the same id. Without that wait, a foreign checkpoint would answer
reads at our versions.

## What the simulations found

No wrong answer, but waits that we had not seen. A follower that was copying from a leader that died
withheld its vote for a second. A checkpoint copy waited two seconds for a dead donor while commits
waited for it.
