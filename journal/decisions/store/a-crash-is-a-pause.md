# A crash on a machine that stays up is only a pause

2027-01-08 · current

## Problem

[A node that starts cannot tell whether its disk is an old copy](rejoin.md), so it waited for both of the other voters. With one node down for maintenance, one out-of-memory kill
stopped the service until the first was back, though both disks were sound. ZooKeeper, which trusts its disks, served again after 4 s (given).

## Options

They were decided by argument. Only the last was built.

| Option | What decided it |
|---|---|
| Trust the disk if the kernel's boot id is the same | A directory can be rolled back without a reboot. |
| Ask the surviving voter what the node had acknowledged | It may have been cut off while the node committed with the one that is now dead. |
| A mark in memory, a new incarnation as at any start, and a survey that names the old one | The new stamp overwrites the survivor's knowledge of a clone, even by way of a third node. So the survivor must compare before it learns. That takes new messages, and a second crash during the survey loses the proof. |
| A mark in memory, and the *next number* after the dead process's | No message changes, so it works beside 0.3. |

## The argument

The store is already safe when a process is paused for any time, whatever is started in its place meanwhile ([incarnations](../../bugs/store/bug-two-processes-spoke-as-one-member.md)).
So it is enough to show that the new process, the *heir*, can do nothing that its predecessor could not have done on waking.

1. **The predecessor is dead.** It held a lock on the mark, and the heir has that lock now.
2. **The mark is current.** It is shared memory, written before a vote, an acknowledgement or an answer to a poll or a survey leaves. A kill loses no store to memory. A reboot loses the whole mark.
   A file on a disk would not do, since a power failure could leave an earlier state of it.
3. **The disk has every promise.** The mark has the synced term and the position of the last synced entry. The log must be undamaged, and reach both. By Raft's own rule, a log that is at least as complete has every entry
   that those acknowledgements can have committed. The vote in that term is taken as cast. The mark is named after the store's id and the node's, and lies outside the data directory, so it does not go back with that.
4. **The predecessor had forgotten nothing itself.** A process leaves a valid mark only once it has joined, or if it is an heir too. It voids the mark when it hears of a rival.
5. **The heir knows every incarnation that the predecessor knew.** Other members have joined on the strength of that. Those numbers are in the mark, so no answer to a survey waits for a sync.
6. **Whoever beat the predecessor beats the heir.** A number is a count and 32 random bits. Any other start raises the count, but an heir adds one to the whole number. So if a clone has run meanwhile, every majority has a voter that
   knows a higher number, and says so. The heir is then no heir, and waits for both peers. Its stamp overwrites nothing. This fails only if the random bits of two numbers are neighbours, about as likely as their being equal.

Sections need no mark. The order log names each one, so a replica that lacks one waits for it.

A [seal](layout.md#a-clean-restart-needs-no-dead-peer) must work only once, which relied on every other way back meeting its witnesses. So the heir of a sealed log counts only when so many of them have
answered that the rest are no majority. That also ends the wait in "B stops, A dies, B starts".

## A machine that is restored with its memory

That breaks step 2: the disk and the mark go back together. A *running* process that is restored has always had that effect, with no start at which to check anything. For one that starts afterwards there are four guards, none of which the argument needs.

- An heir first waits half a second for all the voters, and if they answer it rejoins as before.
- Otherwise it still needs a majority with itself, moves them to a new term, and takes the best of their logs as its floor. It waits if a learner knows of more.
- It adds one to its number again before its first promise. So a mark that has been used is refused by whoever has heard from its first heir.
- The mark records when the machine booted, by the wall clock. A restore moves that, once the clock has been set, and the mark is then void. A wrong clock can only cost the wait.

What is left takes a restore with memory that the clock does not show, a second voter dead, and a third that missed their last writes. Two of three copies are then gone. [The guide](../../../store/builtin/README.md#limits) says to reboot such a machine.

## Where the mark lies

It is a page in `/dev/shm/signalbox-UID`. `/run` is root's, and `XDG_RUNTIME_DIR` is not there for services. Our systemd unit leaves `/dev/shm` writable, and in Kubernetes it belongs to the pod, and outlives a container.
Docker makes a new one at each start, so the guide's command mounts the host's. The node uses no mark unless the directory is in memory, its own and closed to others. To lose a mark is always safe, so a starting node deletes those
that nobody holds and whose data directory is gone.

## What was measured

Three store nodes, a server and `bench fleet` shared six cores of an overloaded machine, with 4,000 writes a second and 200,000 znodes. One node was dead, and the other two were killed in turn, five times in each run.

| Run | From the new process's start to a client's first write | From the kill |
|---|---|---|
| With a load average of 94 on 32 cores | 3.5 to 4.5 s | 4.2 to 5.4 s |
| With one of 70 | 2.7 to 3.5 s | 3.2 to 4.5 s |

In the one start that we traced, the JVM took 1.9 s, and the order log's recovery, the wait for the third voter and the election 1.0 s. No answer was wrong, and no session expired.
The mark costs three stores to memory for each sync of the order log.

A node of an unprivileged user came back beside a survivor that ran 0.3, and with `/dev/shm` read-only it warned and waited. We did not run systemd, Docker or Kubernetes.

## What a first draft missed

- An heir of a sealed log could follow the leader, crash again, and leave a log with no seal at its end, and the seal unspent. It now voids the mark until the seal is spent. The mark also says that there is a seal, against a disk from just before it.
- A restored heir that crashed again and again would have counted its way past the real one. The mark now keeps its number until a promise is made.
- We hoped to delete the seal. But it is what lets a node be *rebooted* on purpose beside a dead one.
