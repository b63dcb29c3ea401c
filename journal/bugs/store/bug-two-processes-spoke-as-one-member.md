# Two processes spoke as one member

2027-01-05 · current

**How it showed.** A copy of a running node's disk was started at a new address. Both processes voted as that member, so both sides of a partition
acknowledged writes. An original that had only been paused while a copy, or an empty disk, took its name did the same when it woke.

**Cause.** A rejoin takes the member's previous process to be dead. Nothing made it so, and no message said which process it was from.

**Fix.** Each process has a number above any earlier one's (`Incarnations`). Every message of the order log is stamped with the sender's number and the highest that it knows of others.
A process joins only on answers that show its number, and every majority has one of those who answered. So the old process can complete no commit and no election.
Answers to polls are stamped too, since a client may hear the old process when no node does. The numbers are kept in the order log's files, and need no sync of their own.

A process that hears of a higher number for itself rejoins under a higher one still. Stopping would be simpler, but the other may have died half started.
Apart from all that, a disk at a new address first listens for its original, and refuses to run if it hears it (`Identity`). That is the common slip, and it then disturbs nobody.

**Options that we left.** Waiting for the committed layout to name the new address does nothing for a copy under the same name, and a store that moves whole has no leader to commit it.

**Tests.** `OneVoiceTest`. Without the fix 11 of its 15 cases fail. The others show that nodes can still move, and that two rivals do not stop the rest.

**Cost.** Four new forms, used from the format of 0.3 on: a store that has not [confirmed the upgrade](../../../docs/operate/upgrade.md) has only the listening.
About 30 bytes more in each append, acknowledgement and answer to a poll, with three voters. A node that has moved starts 1.25 s later.

**Found on the way.** One more random draw at a node's start made `ElectionTest` fail. On the old code it failed for 18 seeds of 44: with links of 125 to 135 ms, two candidates split the vote
four times running. [That has an entry of its own](bug-votes-split-again-and-again.md).

**Attempts to break it.** Some 700 random runs had twins during changes of voters, clean stops and copies of sealed disks. None gave a wrong answer.
But an original that was replaced in the format of 0.2, and slept through the upgrade, won half of the time: both had drawn the same count, and it kept its place without a rejoin.
Such numbers now count from zero, and a process whose log lacks the new format rejoins (`OneVoiceTest.norDoesOneThatSleptThroughTheUpgrade`).
No number helps against the paused original of an *only* voter. It needs nobody's answer, and learns nothing until somebody reaches it. The guides now say so.
