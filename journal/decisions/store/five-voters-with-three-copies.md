# Five voters with three copies

2027-01-10 · current

## Problem

With three voters, one that has lost power must hear from both of the others, since its disk may be an old copy. So if one node is dead and a second loses power, the store waits for the dead one or for an operator.
That wait cannot be shortened: the two may have committed something that the third never saw, and an old disk looks like a sound one. Five copies end it, for two thirds more memory and disk.

But only the order log needs more witnesses. It names each section by its checksum, so a replica that lacks one knows that it does.

## Why no disk is trusted anew

`Rejoin` is unchanged. A voter that has lost power takes its floor from three of the other four that are joined, as one of five copies always has. Any quorum that it was part of has two others, of which those three include one.

If its disk is in fact old, and the dead replica had the only other copy of a section, the log still names that section. The store then waits and says so, as it does for any replica set that has lost two disks. `FiveVotersTest` does that with an old disk and with an empty one.

## How the number is chosen

| option | verdict |
|---|---|
| Five voters in every store of five nodes or more. | It needs no setting. But each voter tells every node of each round, and answers every server's polls. So large stores would send two thirds more of both, unasked. |
| Five voters if exactly two nodes hold no data. | It needs no new format. But replacing one of them makes three for a while, and three such nodes already mean that they alone vote. A store of six that all hold data could not have it. |
| **The layout says.** | `store.voters` founds a store so, and `signalbox voters` changes it. The change is the pair that comes or goes together, which five copies had already. |

A layout lies inside many messages and records, and has no tag. So the wish is a bit beside the copies, in `Redundancy`, and every old layout keeps its bytes.

## Keeping the one sync

Carrying rested on there being as many voters as copies. The first plan was to give up [the one sync](one-sync-at-every-rate.md) here, which would have made the recommended shape the slower one.

| option | verdict |
|---|---|
| A voter without data logs an early entry at once, and acknowledges it once most replicas have. | Its log then ends in entries that it cannot vouch for after a loss of power. To cut them could lose a committed write without a trace, and to keep them could elect a leader that can never commit. |
| It gets the entry with the bytes inside. | A write could then be on one replica and in two logs that no replica fetches from. |
| **It is sent the entry only once most replicas have acknowledged it.** | It needs no rule of its own. Three replicas are a majority of five, so a commit takes one sync if all three are quick, and otherwise two, as before. |

For that the planner makes every replica a voter, and [the leadership goes to one of them](the-best-placed-leader.md). With syncs of 20 ms in virtual time, the median commit is under 30 ms, where two syncs took 41.

## What is worse, or not done

- After a loss of power everywhere all five must answer. Four might do, if at most one disk is old. Five copies promise to survive two, so that would be a second rule in `Rejoin`, and we left it.
- Five voters have no seals. With two down, a third that was stopped cleanly and rebooted waits for one of them.
- If two replicas die while an entry is early, nothing more commits until one is back under its name, even with an empty disk. Fresh reads wait too. Three voters are no better off then.
- A quiet store carries nothing, so each replica syncs two files side by side for a commit.

## Tests

Every fault of `FaultSuite` runs on three more shapes: two voters without data, the same in three zones, and five voters among six nodes that all hold data. `FiveVotersTest` tries all twenty pairs of a dead node and one that loses power.

On real processes, under `bench fleet` at 1,000 writes a second, one replica was killed. Then a second was killed, and started without its crash mark. It served 6 s after the command that started it, on a crowded host. No answer was wrong, and no session expired.
The same cluster then replaced a voter without data, and went to three voters and back.
