# The main job after the first changes

2027-01-10 · current

**The question.** Did the first speed work of 0.6 move the main job? It was [encoding in place](../decisions/requests/encoding-in-place.md), [cheaper pages](what-applying-costs.md), [the store's files](../decisions/store/writing-less-and-returning-sooner.md) and [admission](../decisions/capacity/admission-over-a-slow-store.md). The split of `session` and the fixes of wrong answers came with it.

**It did not.** The servers allocate an eighth less. Nothing else differs by more than the runs of one commit do.

**The method.** 7a7b1356 and 4f8cd57c took three turns each on a machine of 32 EPYC cores that ran nothing else. The newer generator loaded both, for ten seconds at each rate. No run gave a wrong answer.

    bin/measure signalbox --checkout SIDE --rates 62000,76000,92000,112005

No stage counted as [quiet](../decisions/testing/a-quiet-host-and-a-floor.md): a core's slowdown was 1.27 to 1.45 throughout.

| Offered | Figure | 0.5 | New |
|---|---|---|---|
| 62,000 | Write p99, ms | 58 / 307 / 18 | 74 / 18 / 20 |
| | Stolen cores | 3.5 / 0.15 / 0.03 | 3.5 / 0.04 / 0.06 |
| 76,000 | Write p99, ms | 96 / 31 / 17 | 98 / 19 / 23 |
| | Stolen cores | 3.4 / 0.11 / 0.04 | 1.65 / 0.03 / 0.15 |
| 92,000 | Write p99, ms | 1,352 / 40 / 136 | 582 / 42 / 34 |
| | Stolen cores | 3.5 / 0.08 / 0.19 | 0.53 / 0.07 / 0.02 |
| | The servers' CPU for a write, µs | 134 / 128 / 138 | 126 / 128 / 128 |
| | The store's | 52 / 50 / 51 | 51 / 51 / 50 |
| | Allocated by the servers, kB | 15.1 / 14.7 / 14.7 | 13.0 / 12.8 / 12.7 |
| 112,005 | Write p99, ms | 3,473 / 136 / 161 | 1,057 / 404 / 121 |
| | Stolen cores | 5.3 / 0.09 / 0.26 | 0.56 / 0.05 / 0.04 |
| | Carried, thousands a second | 96 / 112 / 112 | 111 / 110 / 112 |
| | The servers' CPU for a write, µs | 112 / 112 / 115 | 105 / 111 / 115 |

The new code held 76,000 in two runs, and 0.5 in one. In the closing runs of 0.5 it had held that in two, so this is no gain. We made no run of ten minutes.

## What that says of the plan

| We expected | We found |
|---|---|
| Transactions as bytes would save the servers 20 to 25 µs | About 2, by [a prototype of the best case](../decisions/requests/encoding-in-place.md). It was not built. |
| Applying could be made much cheaper | 7%. It has about ten cache misses for a group, and [its design needs eight or nine](what-applying-costs.md). |
| Reused files would take the disk from 300 to 200 MB a second | Three copies of the mutations alone are 183. |

So the same work cannot be done much more cheaply, and there must be less of it: fewer mutations, queries and conflicts for a write. That means the housekeeping, and subscribers beside their znode. Both need the new format.

At 92,000, seven to nine cores were idle while the p99 missed. [Cores for the relays](../decisions/requests/cores-for-relays.md) address that, and had only one round of trials. One sync for a commit is untried.
