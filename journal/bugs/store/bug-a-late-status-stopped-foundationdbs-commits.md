# A late status stopped FoundationDB's commits

2027-01-10 · current

A model, testing 0.6, cut the servers off from a process that was only FoundationDB's cluster controller. For 30 s nothing changed. Then 450 writes a second fell to none, and sessions were lost.

**Cause.** Only a status shows that the commit proxies' knobs keep a batch within a zxid. One was trusted for 30 s of versions. After that each commit asked for [a batch of its own](bug-a-batch-for-every-commit-stopped-foundationdb.md), and thousands timed out and were sent again. Each recovery did the same until the next status.

**Fix.** New proxies take a recovery, which moves the version by 100 s. So a version within 30 s of a trusted one is trusted too, and vouches for the next. A status that shows an unsafe proxy ends the trust.

After a recovery the next status is asked for within 200 ms of the last one's end. Until it comes, each loop has two commits under way (`SoloCommits`). Heartbeats, ticks and cleanups go first, and leave the rest one turn in four. One that has waited for 2 s is refused, and its caller tries again.

**Not taken.** To trust the new proxies because every process was safe before. A restart with a raised knob is itself a recovery, and its first full batch could not be taken back. Nor does it help to mark only one commit in so many, since other servers and applications fill the same batch.

**Cost.** Commits are still slow between a recovery and the next status.

**Test.** `StatusMonitorTest.oneStatusIsGoodUntilTheNextRecoveryHoweverLateTheNextIs`, and `SoloCommitsTest`.
