# Breaking the standby

2027-01-08 · current

## Problem

[The standby](../decisions/recovery/a-standby.md) had been tested only by its author. We followed its guide and runbook on real processes, and then aimed tests at what looked wrong in the code.

[A script](breaking-the-standby.py) makes the faults, and checks the record of [28 stock Java clients](breaking-the-standby.java) that know both clusters' addresses. They send up to about 700 multis a second, read, and take locks.

| Promise | Check |
|---|---|
| One cluster serves, and no old session resumes. | No old session is answered for what it sent after a new one's first answer. No read is stale. |
| The standby is the primary at one zxid. | A multi is missing if and only if its zxid is above the one that `promote` printed. Its three steps agree. |
| It says how much may be lost. | The lost writes span no more than that, and a planned promotion loses none. |
| One holder of a lock. | A holder that has not let go counts for its whole timeout. Holds do not overlap, and their czxids rise. |
| Old ephemerals stay for their timeouts, and then go. | Sessions of 6, 12 and 20 s, against listings every 0.1 s. |
| Zxids and names never go back. | For each writer and parent, with the lost writes. |

## What was wrong

The first two came from reading the code, and the others from the commands' output. Each has a test that failed before its fix.

| Fault | Fix | Rejected |
|---|---|---|
| **Two holders of a lock.** A planned promotion that soon followed one without the primary forgot that ephemerals were still waiting. A lost lock of 40 s was granted again after 3.2 s. | The wait passes on to the next cluster, and starts afresh. | To refuse meanwhile. Only servers end the wait, so a cluster whose servers were dead could never have been left. |
| `standby` exited with 1 if a promotion took over 10 s. Its service manager would have started it again, to take the import lock from the promotion. | It waits on if the primary is stopped. | A longer limit. |
| A backup of a stopped primary advised `--planned-move`, which raises no zxid or name and brings old sessions back, though the standby has served since. | It counts as a backup during which a server ran. | To refuse the backup. It has the lost writes. |
| After the way back, `promote` of the stopped cluster said that it "had been promoted already", with 0. | It says that it is stopped, with 1. It still stops its own old primary first. | |

We also guessed that a server which sleeps through the promotion lets an ephemeral in before it hears of the wait. It does not, and `PromotionTest` now says so.

## Every run

Each had six cores of a machine whose load was 70 to 190. A star marks a run before any fix, and two stars one after all of them.

| Scenario and seed | Faults | Result |
|---|---|---|
| `planned` 1* | | Failed by our mistake: the clients had no certificate. |
| `planned` 2, 3** | TLS with two authorities, 80 ms, an archiver. Store nodes of both, a server and `standby` killed. `promote` killed four times and paused once. That one, `standby` and a server of the primary wake afterwards. | Passed. |
| `parted` 1** | A store node and a server cut off, a store node paused. The link is cut after the primary's stop, and `standby` starts beside `promote`. | Passed. |
| `lost` 1*, 2, 3** | The link is cut, and the primary serves on and dies. The runbook. In 1 and 3 the new server is killed. Then the way back, with two `promote` at once. | Passed both ways. Lost 13.1, 12.0 and 17.6 s, where it said 19.2, 17.4 and 27.0. |
| `frozen` 1, 2** | Both clusters restart. `standby` and the whole primary freeze. The promotion by word is killed twice. The old store wakes, is stopped, and then its server wakes. | Passed. Lost 0.7 s each, where it said 12.8 and 29.8. |
| `bases` 1*, 2 | A primary of 0.3, and then one that is not confirmed. `standby` killed in each stage of a base. A dropped backlog, and `--off`. | Passed, with each refusal. In 1 the kills came before the base began, so 2 waits for each stage. |
| `shapes` 1* | | Failed by our mistake: a limit on requests above 8 MB. |
| `shapes` 2* | Values of 8 MB, a multi of 12,000 creates, the end of a session with 10,000 ephemerals, containers and quotas, by base and by stream. A wrong primary, itself as primary, a target with data. | All refused. 24,052 nodes were equal, but for two quotas' counts. |
| `archive` 1*, 2 | Values of 8 MB while both readers are killed. An undo. Three restores from two directories. An archiver given another copy's archive. | 36,076 nodes were equal, but for quotas' counts. Counters rose with each restore, and the archiver refused. In 1 our limit and ban were refused for lack of `--force`. In 2 they came through a backup and a promotion, and the archive had those of its base. |
| `control` 1 | The operator's word is false, and so is `--down-for`. | Failed as it must: two holders, early ephemerals, and 30 s lost where it said 0.1. Its clients never moved while the primary ran, so the first check was not set off. |

The five planned promotions under load that met no fault left the clients without service for 0.6 to 0.9 s. `promote --primary-is-down` took 6.0 to 10.2 s with the start of its JVM, of which it waits 4.5 s for the primary.

## What stays

- Quotas are counted afresh after a promotion, as after an import. They showed zero for some seconds, and then held.
- `status` calls a sound standby's servers "loading", and exits with 5.
- When the primary is gone, one of `standby`'s warnings speaks of "the store", and of `--config`. At a promotion it may warn once that it was taken over.
- A `--down-for` that reaches back before the standby's last news is cut to that, and not refused: a store may outlive its servers. So the guide's example no longer has a figure to copy.
- Not tried: the lag under the main job, a full store on real processes, and other clients than Java's. On FoundationDB we ran only `FoundationDbStandbyTest`, which passed.
