# An export depended on the settings of ZooKeeper's library

2027-01-05 · current

**How it showed.** The test that first showed [an export's wrapped counter](bug-export-wraps-a-sequential-counter.md) began to fail: ZooKeeper could not read the snapshot. The `export` command itself was sound.

**The cause.** An import now needs the library's digests, so an export leaves its own out. Unless the library had been set up first, the last zxid was still written, and a reader took it for the digest.

**The fix.** An export leaves both out, whatever the settings.

**The test.** `ExportedSessionsTest.aSnapshotCanBeReadHoweverZooKeepersLibraryWasSetUp`.
