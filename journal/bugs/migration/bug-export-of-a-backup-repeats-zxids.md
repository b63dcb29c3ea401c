# An export of a backup repeated the lost cluster's zxids

2027-01-05 · replaced by [restoring above what was lost](../../decisions/recovery/restoring-above-what-was-lost.md)

`export --backup` started ZooKeeper just above the backup's zxid, so fencing tokens from after the backup were given out again.

**Fix.** It takes `--above`, as `restore` does. ZooKeeper would then let in a client that has seen lost writes, so the sessions are left out, and such a client is told that it has expired.

**Test.** `ExportTest.afterADisasterZooKeeperGoesOnAboveTheLostZxidsAndWithoutTheirSessions`.
