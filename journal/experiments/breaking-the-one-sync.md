# Breaking the one sync and the five voters

2027-01-10 · current

A model, testing the store, attacked [one sync for a commit](../decisions/store/one-sync-at-every-rate.md) and [five voters](../decisions/store/five-voters-with-three-copies.md). It had written neither.
It found no lost write and no wrong answer of the store, and one way to stop it for good, which is mended.

## Going back to three voters stopped the store for good

The argument says that any leader which reaches most replicas can commit its whole log. That takes their acknowledgements, and a node acknowledged only while its *newest* layout made it a voter.

1. The leader appends an early entry, and then the layout in which two of the three replicas no longer vote.
2. Both log the two entries before their syncs end, and so say nothing.
3. The new quorum needs a voter without data. That is sent nothing until most replicas have acknowledged the early entry.

No node has failed, and nothing acknowledged is lost, but nothing commits again. Where only one replica loses its vote, as when one of three nodes is replaced, one failure at that moment does the same.
It was found by reading. `FiveVotersTest` changes the voters between single writes, and no fault of the suite changed them at all. With a write every 2 ms and syncs of 5 ms, three seeds of three stopped.
On real processes the old code got through six such changes. That host was crowded, and only about a quarter of the entries were early.

| option | verdict |
|---|---|
| The leader appends no layout while an early entry is uncommitted. | After a loss of power the next leader may not know that it had committed, and waits in the same way. Not built. |
| Every replica always acknowledges. | If it later votes again, what it said as a learner would count, and no rejoin has fenced that. Not built. |
| **A node that voted in the layout before its newest still acknowledges the entries before the newest.** | It says nothing that it could not have said had that entry come a moment later. |

One layout back is enough, if a log with two new layouts always shows that the first has committed. It did not: a follower wrote its records, and only then took up the commit that their message told of. Now it does that first.

## What held

Two faults are new in `FaultSuite`. `VOTERS` changes their number under load. `LOGS_OUT_OF_STEP` stalls either log's syncs on each node, and keeps clients from some replicas. It then cuts the power of any nodes in the middle of a write, and may give one an old or empty disk.

| In virtual time | Outcome |
|---|---|
| The two new faults, seeds 0 to 14, in all shapes. | 60 runs passed. |
| `LOGS_OUT_OF_STEP`, seeds 3000 to 3049, in the shapes that order early. | 60 runs passed. |
| That fault against four planted defects of the one sync. | It caught each: one in 8 runs of 8, and the others in 1 of 8. So a rarer defect could pass it. |
| A replica loses its disk 1 ms after a layout is sent, at each step of a growth, a replacement, and a change to three voters or copies. | 87 runs passed. Without the mend 7 fail. `VotesMoveUnderLoadTest` keeps six. |
| `simulate`, seeds 9100000 to 9100299. | 299 passed, and recovered 290 batches' replies after unknown outcomes. The other is [below](#what-is-left). |
| `simulate`, seeds 9200000 to 9200149, on a patched build. It overwrote each array as it was given back, always asked for a gap of 6 ms, and took two commits in three for patient. | All passed. No ordinary seed is busy enough to be paced. |
| `simulate --pile-ups`, seeds 9300000 to 9300119. | All passed. |
| Eight faults of the suite on that patched build, seeds 4000 to 4009, in the shapes that fold their broadcasts. | 49 runs passed. |
| Every older fault, seeds 1000 to 1019, in the shapes that order early, before the mend. | Stopped for want of time after about 890 runs, among the changes of layout. Its heap held no record of a failure. |

| On real processes, with `chaos` recording | Outcome |
|---|---|
| Five minutes of `--all-faults`, with values of 3 kB so that entries were early. | Every promise held in the history. The run failed all the same: `fleet` gave its sessions up when all store nodes were killed, and took 27 s to serve again on the crowded host. |
| From 0.5, through a rollback and the confirmation, with old and empty disks. | Every promise held. Its `fleet` had ended before the confirmation. |
| So again by hand, confirmed under 2 MB a second, with a node killed just then. Then nine kills, each with the last write of one log zeroed, and half without the crash mark. Then a fourth node, and a wiped one. | Every promise held, and `fleet --strict` had no wrong answer. Six starts cut their logs. |
| The guide to five voters, in three zones: from three to five, a dead node beside a loss of power, two replicas' power, everyone's power, a zone with its disks, and back to three. | Every promise held, and each command did as the guide says. A voter without data led for part of it. |

A loss of power was there a kill without the crash mark, so only virtual time lost what the kernel had not synced.
Reading found no use of an array after its return, no cut value that is taken for whole, and no receipt without replies whose attempt's are not kept.

## What is left

- **One late section ends the one sync for a second,** even if it is late at only one replica and the other two commit without it. With the host's load at three or four times its cores, a quarter of the entries were early. That costs only time.
- **The argument's first row has an exception.** Five copies lose two votes before they lose two replicas, so two of five can commit the early entries just before that layout. The order log has no more copies itself from then on, and one failure is still survived.
- **A replica that was sent a section inside an entry serves it to peers only once its replay has come that far.** Until then a peer that lacks it waits, if the leader has died too. We did not provoke that.
- While two replicas of five voters are out, the leadership went round every 0.6 s for a few turns. Nothing could commit then anyway.
- **Seed 9100082 of 171b6af8 repeats two events to a Go client,** and the store has no part in it. The session's first connection ended before any reply, so no server had noted that it is Go. Its server then crashed, and its next list looked full and came behind a request.
  The guide allowed that for imported sessions, and now names this case too. The checker still does not allow it, so other seeds may fail so.

## The changed tests

`CostOfARoundTest`, `ForcedPrefixTest` and the fault scripts for five voters are as strict as before. `FullStoreTest` was not: one test needs a pause between its writes, but the test of how far a store overshoots its mark got it too. That one runs at full speed again, and passes.
