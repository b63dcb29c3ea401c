# A new quota missed writes that were under way

2027-01-09 · current

**Found by** two models, testing real processes with one server on a slow link.

**How it showed.** Creates that were sent after a new quota's reply reached 420 nodes under a hard limit of 400, or were refused at 380. Another run counted 573 nodes of 973.

**Cause.** `QuotaLedger` conflicted on the limits [only if its version was not fresh](bug-a-write-passed-a-new-quota.md). That was meant to keep a client who changes quotas from starving writers, since every retry is fresh.
But a fresh attempt can read before the quota exists, and commit after its recount. The background recount corrects a small subtree, but perhaps never a large and busy one.

Reading it again showed a second gap. A subtree that the survey did not find was not counted again before the reply, though it could be made between the survey and the commit.

**Fix.** Every attempt conflicts on the limits of its top levels. A subtree that is absent must stay so until the quota commits, or it is counted again. That leaves starvation, for which these were weighed:

| Option | Verdict |
|---|---|
| Allow one change of a quota a second for each top level. | Ten thousand tenants under `/tenants` would take three hours to set up. A writer whose attempts take over a second would still starve. |
| Conflict only on the quotas of a path's own ancestors. | Each write would carry a key for each level, and anybody may put a soft quota on another's subtree. |
| Stop conflicting after some losses. | That is the bug again, though rarer. |
| **A request that has lost twice places a hold, and changes of quotas wait for it.** | Chosen. `Holds` already orders requests and cleanups so, and nothing waits unless somebody is being starved. |

The writer cannot tell why it conflicted. It guesses from the tail's marker, which says that some quota has changed since its last attempt. A wrong guess only delays a change of a quota until that write is through.
A change waits only for the holds that are older than its own wait, so writers cannot starve it either.

A cleanup conflicts on the limits too, but gives that up after two conflicts, as it does for a node's data. A dead client's lock must not wait for anybody. The recount corrects what that leaves.

**Numbers.** On real processes, with 20 writers behind a link of 200 ms, six new quotas of six were exact at their replies.
In virtual time, with a writer 40 ms from the store, beside 1 or 20 clients that keep changing quotas, each write takes under 1 s. Without the hold, its first write was not through in a minute.

**Cost.** One more conflict key in a fresh attempt, which the others had already. `CostTest` holds at its old bounds. No stored form is new, but a server of 0.5 heeds no such hold, and still misses its own writes.

**Tests.** `NewQuotaRaceTest`.
