# The closing check: the reproductions of earlier bugs

2027-01-10 · current

**The question.** Do the 154 scripts that showed the bugs of earlier releases still pass? Each runs real processes in a network namespace of its own. They are not part of this repository.

We ran them twice, four at a time beside other testers: as a rehearsal at 8f60db04, and for the record at 67cff7e3. **The machine was not quiet.** Its load average was 40 to 220 in the first run, and 20 to 105 in the second.

| Scripts | Passed in the rehearsal | Passed for the record |
|---|---|---|
| Of the faults of 0.5 | 23 of 23 | 23 of 23 |
| Of the bugs of 0.4 | 65 of 75 | 71 of 75 |
| Of older bugs | 48 of 56 | 51 of 56 |

## Every failure of the second run

| Script | Why |
|---|---|
| Go's first reply after a reconnect | It took 8 to 12 s in the rehearsal too. This is a known issue. |
| A C client with a batch under way | It lost its connection, and kept its lock. This is a known issue. |
| A lost rack on slow disks, two scripts | **Ephemerals were still read at T + 5.6 and 6.9 s,** at a load near 90. The first was also late in the rehearsal, with T + 7.8 s. On the idle machine afterwards, two runs of each gave T + 3.2, 3.4, 3.1 and 2.4 s. |
| An empty node on a narrow link | **It is a step back from 0.5:** the node [can be sent its data twice](../bugs/store/bug-copy-collapsed-on-a-narrow-link.md#in-06-the-data-can-come-twice). |
| A node of 0.3 beside this release | It could not run, since 0.6 runs only beside 0.5. |
| The way back to 0.3, the way back to ZooKeeper, and the runbook of a full store | They could not run, since they read guides that have moved. A copy of the third, given the new path and `tree rm`, emptied the store. The other two were not adapted. |

## Failures of the rehearsal alone

- Six scripts could not run, because we had left out FoundationDB and `nft`.
- At loads of 180 to 220, one of 103 moving sessions expired, and a lock beside 6 MB of paths went at T + 7.2 s.
- Two scripts of network faults stalled for 15 to 22 s, and 38 and 39 live holders gave up their locks. They were separate clusters that stalled in the same seconds, at a load of 130, and their nodes logged that their threads were held up.

## FoundationDB, beside 0.5

[The check of the promises](closing-check-promises.md#foundationdb) left open whether FoundationDB's collapse at 2,000 writes a second was new. [A script](closing-check-foundationdb.sh) gave 0.5 and 67cff7e3 that load at the same time, once, each on 16 cores of the otherwise idle machine and on one shared disk.

**Both collapsed.** At the end of the stage 83,000 and 71,000 requests were in flight, and the p99 was over 20 s. A client of 0.5 gave up its session before our time limit ended both runs. So it is not new, and we still do not know its cause.
Our FoundationDB was built with little optimization, and has three processes.
