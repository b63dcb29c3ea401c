# Strangers could wipe the audit log, and read hidden names in the metrics

2027-01-09 · current

**Found by** a model, listing what the journal and the guides had left open.

## The audit log

**How it showed.** By reading: enough refused requests or new sessions rotate every file away, and fill the queue, so that others' lines are dropped.

**Cause.** Lines that take no right shared all their room with those that do.

| Option | Verdict |
|---|---|
| Limit such lines by address. | Refusals such as `NODEEXISTS` are ordinary, and an honest fleet behind a NAT would lose lines. |
| Write them to another file. | Whoever follows the one file would miss them. |
| **Sift each file that ages out.** | Chosen. Its successful writes and orders go to two files of their own, a megabyte at a time, so that no event waits. |

Such events also leave a quarter of the queue to the others.

**Cost.** Each file has a thirteenth of `audit.max-megabytes`, in place of a tenth, and is read once.

**What is left.** Whoever may write can still turn all files over. A crash still loses the last 50 ms: only [the archive](../../../docs/recover/archive.md) is written with the change.

**Test.** `AuditFileTest.noFloodOfStrangersRotatesAnOrderAwayOrCrowdsItOut`.

## The metrics

`signalbox_hot_path_reads` and `_writes` named the busiest paths whatever their ACLs, though `top` did not. A path that a stranger could not find now counts for its nearest ancestor that they could. That costs a read for each scrape, and an operator needs `top` to see the rest.

**Test.** `StrangersTest.metricsNameNoPathThatAStrangerCouldNotFind`.
