# The limits at full size

2027-01-10 · current

## The question

On a few cores, a lost rack, an overload and a lost server no longer cost a live session. Does that hold at the brief's size, when they come together?
One machine cannot say: the main job alone fills it, and its listeners would starve its servers.

The smallest cluster that answers it is [the main job's](where-the-time-goes-on-separate-machines.md), and four machines more. Three hold the rack and its 5,000 recursive listeners, and one holds only stock clients.

## The runs

There were two runs of ec34eee4 on the same 37 machines, with T at 18 s and at 10 s. They took 55 core-hours. [One script](the-limits-at-full-size.sh) kept this schedule, and [another](the-limits-at-full-size.py) sums a run up.

    fleet --rate 150000,150000,675000,675000,150000,150000 --past-saturation --seconds 60 --warmup-seconds 2 --ramp-seconds 40

| Second | What happens |
|---|---|
| 95 | A rack of 3,000 sessions with 20 ephemerals each falls silent. |
| About 175 to 330 | The overload, in two stages of a minute. The generator has at most 6.4 million calls under way, and does not send the rest. |
| 200 | A second rack falls silent. |
| 235 and 360 | A server is killed, and stays down. At T = 10 s the second kill fell in the overload's backlog. |

The listeners only ping. The 600 stock Java clients write once a second, half of them at each T.

| | T = 18 s | T = 10 s |
|---|---|---|
| Wrong answers, with an audit of all 3 million znodes | 0 | 0 |
| Stock clients that expired | 0 | 0 |
| The fleet's sessions that expired, of 60,000 | 0 | **166** |
| Listeners that expired, of 5,001 | 0 | **2** |
| Acknowledged in the overload's two minutes, thousands a second | 283 and 245 | 286 and 275 |
| Its best ten seconds, about | 335 | 335 |
| The racks' last ephemerals, after their silence | T − 2.0 s and T + 1.2 s | T + 1.7 s, twice |
| A stock client's slowest write while the first rack's events went out | **5.4 s** | **6.2 s** |
| And in the overload | 5.6 s | 7.3 s |
| Listeners that were hung up on, beside the 670 or so of the killed servers | About 160 | **About 1,300** |

A rack's sessions had last pinged up to T/3 before their silence, so those times are up to 6 s and 3.3 s too kind. That proves T + 5 s only at T = 10 s.
Each rack's 300 million events took about 20 s, and filled the servers' machines, which the main job alone leaves a third idle.

## What broke

- **Two minutes after a rack, every server was full again for about a minute,** even while it had no writes. The rate fell as low as 72,000, and both listeners expired then. [Each listener was copying the rack's events for itself](../bugs/watches/bug-every-listener-folded-the-rack-for-itself.md). These runs were not repeated with that fix.
- **The 166 expired as a stage of the overload began or ended.** Of the 20 that the generator names, 19 were on two load machines. One of those resent 15% and 8% of its segments at those times, with up to 1.1 of its four cores stolen. That their packets did not arrive is inferred: we captured none.
