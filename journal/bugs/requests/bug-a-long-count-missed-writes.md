# A count that outlasted its version missed writes

2027-01-09 · current

**Found by** a model that [mended quotas](../capacity/bug-a-quota-was-set-on-a-glimpse-of-its-subtree.md), and left this as a test that was expected to fail.

**How it showed.** A new quota on a busy subtree that took over 5 s to read counted 8,088 nodes of 8,081. A hard limit then refused writes that had room, or let others pass.

**Cause.** A version lasts 5 s. The count went on at newer ones, and could not tell which of the writes in between it had seen.
Reading it again showed a second fault. A later recount trusted such a walk if the counters were the same at both ends. In a queue that is filled and emptied at one pace they are, and the recount could spoil a count that was right.

| Option | Verdict |
|---|---|
| Hold the writes until the count ends. | Locks would wait for seconds. |
| Writers add to the counters only behind the walk's cursor. | Each step would conflict with all writers. |
| The first to change an old node adds its old size too. | The walk would have to remember each node that it has counted. |
| A counter for each path, read with the node. | Deleted nodes are not visited, and the walk has no order by which to find their counters. |
| **Writers log their changes while such a count runs.** | Chosen. |

**Fix.** Only a count that is right as of one version corrects anything. One that outlasts its version, and leaves the counters in doubt, opens the quota's log (`UsageLogs`) and begins again.
At each change of version it reads the log's new entries, and adds those of the paths that it has passed. Its list of remaining tasks says which those are.
The entries must add up to the change in the counters. If they do not, as beside a server of 0.4, the count is given up and tried again in a later round.
Any server's recount closes a log, so one whose opener has died does not grow for long.

**A mistake.** At first only the opening aborted the writers under way. One of them then left an entry behind a log that had just closed, which the test showed once other changes had shifted its timing.

**Cost.** A write under a quota has one more conflict key, which only the opening or closing of a log touches. While one is open, each write in that subtree also stores its path. The reply to a new quota on such a subtree takes three walks, not two.
A count that falls a million entries behind is given up, and the quota keeps the survey's figure until a later one succeeds.

**Tests.** `QuotaTest.aNewQuotaOnABusySubtreeThatOutlastsItsVersionIsExact` and the next. All three cases failed on the old recount.
