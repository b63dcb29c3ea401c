# Cleanups waited for what they could have done earlier

2027-01-10 · current

**Who found it.** Models that checked the promises of 0.6. We had [called it capacity](../../decisions/sessions/deadlines-within-a-capacity.md).

**How it showed.** A dead client's ephemerals went later than its timeout T and 5 s: on slow disks, when commits hung, in a rack on a busy machine, and for large sessions.

## Causes and fixes

| A cleanup waited for | Now | Test |
|---|---|---|
| The commit that ends the session, before it listed the rest of its nodes. | The steps begin when that commit is sent, and follow it as dependent commits. If a heartbeat aborts it, they all fail. | `EarlyCleanupTest.aLargeSessionGoesInOneRoundOfSlowCommits`, `noneOfItsStepsCommitsIfAHeartbeatSavesIt` |
| A fresh version for each page and step. On slow disks that is a sync, and pages come in a row. | It reads at the newest version that its loop has heard of within the time of a commit. Its conflicts keep it safe at any version. | The first of those |
| The abort of an attempt that it had decided before its holds on ACLs were in place, and then a fresh version. | It decides again when the holds are placed. If it was sent already, the next attempt reads at their version. | `CleanupDeadlineTest.evenWithSyncsOfHalfASecond`, which was expected to fail |
| The store's timeout, or another server, when a commit hung. | It sends the same transaction again once a commit has succeeded that was sent 300 ms and a commit's time later (`HedgedCommit`). | `HeldCleanupTest.evenIfThreeAttemptsAtItAreHeldUp`, likewise |
| A rack to be due before it read it, unless commits were slow. | From 200 sessions on, a server reads and decides up to 384 of them, or more on a slow store, in the 1.5 s between their timeout and when they are due. Their commits keep the even pace. | `EarlyCleanupTest.aRackIsReadBeforeItIsDueThoughCommitsAreQuick` |

Nothing is sent before its session is due, and each transaction still conflicts with any later heartbeat.

On real processes, with three store nodes and two servers, this is how long after T the last ephemeral's event came. Each figure is one run. The machine's load average was 100 to 155 on 32 cores, and changed from run to run, so they show little. We did not time a rack on the built-in store.

| One session, with 400 ms added to each sync | Before | Now |
|---|---|---|
| 10,000 ephemerals | 5.3, 5.4, 8.0, 10.2 s | 3.6, 3.7, 5.4, 7.3 s |
| 1,000 with paths of 2 kB | 5.0, 7.3, 8.3, 9.8 s | 3.6, 5.3, 6.3, 9.2 s |

## Still open

- **Starved cores.** 24 MB of paths took T + 40 s before and T + 38 s now, side by side. The old code had taken T + 5.3 s in a quieter minute. In both, the second server joined in, and a quarter of all attempts conflicted. An ended session falls due again after 1.5 s, though its steps go on. If they renewed that, a slow server would keep a cleanup from a quick one.
- **The simulator's seed 9400029, with `--pile-ups`,** is some 50 ms late before and after. It has syncs of 400 to 476 ms while the store grows. The end was decided in time and waited for the store clock. We did not trace why that was behind.

## What failed

- **To call a hung commit's outcome unknown, and try again from the start.** That passed `HeldCleanupTest`, but each attempt read everything again: 27 MB in `CleanupMemoryTest`, whose budget is 3 MB. A copy reads nothing.
- **To decide again when the holds land, alone.** One run in twenty was still 0.5 s late. By its trace the expiry had been decided only 0.6 s before it was due, lost its race, and then waited a whole second for a fresh version.

`CleanupMemoryTest` held one commit of each session, so that none would commit. It now holds the copies too. Its bound is the same.

## Not built

- **To hide an ended session's znodes at its one commit.** Every read and listing would have to look up the owner of each ephemeral, and a znode would vanish before its event.
- **To let expiries wait longer for a write to their parent.** With commits of a second, that write needs a gap of about 1.5 s, which is all the time that a lock has to spare. `ParentWriteTest.amongExpiriesWhileACommitTakesASecond` is still expected to fail.

## Costs

- A rack that is decided early has 1.5 s more in which a new watch can abort a session's end, and in which it does not see a parent's hold.
- A store that is slow only with large commits gets up to 16 copies from a loop at a time. If a copy fails first, the audit log calls that attempt doubtful.
- The steps of a large session that is saved at the last moment were read in vain.
