# The order log has its own Raft

2027-01-05 · current

## Problem

[The first store took Raft from a library](raft-library.md), and ended by casting to its internals, dropping its appends and running its
clock ten times too fast. [The order log](order-log.md) is thin, so we hoped to use a library as it is meant to be used. It needs these things of one:

1. Elections in about 200 ms, which still succeed on disks that take 500 ms. The first store livelocked at 70 ms.
2. Several appends in flight, with the leader's sync beside the followers' and neither on Raft's thread.
3. Every node learns of a commit from the voters' acknowledgements, without a further hop through the leader.
4. A node may come back with an old or an empty disk.
5. No thread or clock of its own, so that it runs in [the simulator](../testing/simulator.md).

## Options

We did not build the order log twice. The first three rows are from reading MicroRaft's source again and from
[the trials that we were given](raft-library.md#options).

| option | what stands in the way |
|---|---|
| MicroRaft 0.9, as it is meant to be used | Its timeouts are whole seconds (1). It has one append in flight, and syncs on its own thread (2). It tells nobody when a follower has synced (3). Its leader never goes back below what a follower has once acknowledged, and otherwise searches back one entry a round trip (4). |
| Ratis or JRaft | Neither runs in a simulator (5), and both lost entries when a node came back with an old disk (4). A follower hears of a commit only at the next append (3). |
| MicroRaft with the first store's adapter | It meets 2, 4 and 5, by the means that we wanted to be rid of. The adapter was about 730 lines. |
| Our own | We must get Raft right. |

## Choice

We wrote our own: `Consensus`, `Election` and `Replication`, about 560 lines with their comments. It is the paper's Raft with pre-votes and
single changes of membership, and it departs from that in four ways.

**Voters tell every node what they have synced**, and every node applies the leader's own commit rule. That saves a hop, but a write can now
be seen before the leader knows that it has committed. So a fresh version comes from a majority of the voters, and not from the leader.

**An election has no deadline while it makes progress.** A voter whose vote is not on its disk yet says so, and that restarts the candidate's
timer. So 200 ms is the time to notice a silent leader, and says nothing about disks.

**No disk is trusted after a crash**, [as before](rejoin.md). A node that starts surveys the voters, and neither votes nor acknowledges until
its log is as complete as the best of theirs. Two holes in that had to be closed, because the members now change and acknowledgements now go
to everyone:

- An acknowledgement from before the crash may still be on its way, and could help to commit an entry that the survey did not see. So either
  the leader has answered the survey, or those who answer first move to a new term.
- A vote from before the crash may be on its way too. So a pre-vote carries a token, which a voter changes whenever it hears of a restart.

**A clean stop can be proved**, with a token that works once: see [the layout's entry](layout.md#a-clean-restart-needs-no-dead-peer).

## Wrong guesses

**That only voters need ever stand.** A review of the code found a way to stop the store for good with one node down, which 1,000 simulated runs with
resizing had not. The leader appends the removal of voter C, only C gets it, and the leader dies. C has the most complete log, so it refuses everybody
else, and by that log it is no voter, so it did not stand. Section 4.2.2 of Ongaro's thesis describes exactly this. Now a node that is not a voter stands
after a second of silence, and hands over once its log has been copied. A library would probably have had this right, and it is the price of our choice.

**That a lone voter has nobody to ask.** The founder of a store that had grown from one node could be given its old disk, on which it was the only voter.
It elected itself and acknowledged writes. The same review found it. Now it first hears from the other nodes of its `store.nodes`.

**That a sync which takes 300 ms has hung.** With slow disks on two nodes, the leadership went round and round. The bound is now 2 s, and a leader
hands over to the quickest disk, since two disks that slow down together are found to be slow a moment apart.

**That any word from the leader should end a campaign.** It also ended the one that this leader had asked for. Heartbeats and handovers keep to the same ticks, so in one simulated run of 10,000 every
handover met a heartbeat, and a leader that was to be removed never was.

**That elections backed off.** Only a candidate that had won its pre-vote did. Each new attempt forgot the answers to the last, so with a round trip above the timeout no leader was ever elected. Late answers now count. Then a new fault
under load found two candidates standing together again and again, 50 ms apart on links of 130 ms. So their stagger doubles with the timeout. In 101 simulated elections on five nodes, with links of 100 to 200 ms, that took the longest from 7.5 s to 2.5.

**That a survey could start afresh in its new term.** Forgetting the earlier answers let `force-rejoin` choose a floor below writes that it had
already been told of. The operator's tests caught it.
