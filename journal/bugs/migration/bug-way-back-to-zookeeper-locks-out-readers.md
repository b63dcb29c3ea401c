# The guide's way back to ZooKeeper locked out clients that had only read

2027-01-05 · current

The guide said that starting ZooKeeper again would do until the first write. ZooKeeper then hung up for good on every client that had read anything.

**Cause.** A read's reply carries the store's zxid, which is above ZooKeeper's. It has to be, for the order of events and replies.

**Fix.** The guide says that once the import has finished, only an export goes back. That starts ZooKeeper above the store's zxids, and imported sessions have the passwords that it accepts.

**Test.** `FollowingImportTest.aClientThatHasOnlyReadGoesBackByAnExportWithItsLock` takes the new steps with a real ensemble.

**Attempts to break it.** None succeeded. With a real ensemble that had been through three elections, the export gave their locks back to a client that had read and to one that had never reached Signalbox, both at a follower.
Starting ZooKeeper on its old files instead locks the reader out, and fails the test.
