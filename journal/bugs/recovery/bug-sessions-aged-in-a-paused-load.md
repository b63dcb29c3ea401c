# Sessions aged in a paused load

2027-01-09 · current

**Who found it.** A model testing the operator's tools of 0.4.

**How it showed.** An import was paused for over a timeout just before its last commit. It then reported success, but its session had expired, and the ephemeral was gone. Clients had been turned away all along. A restore has the same steps.

**Cause.** A load writes its sessions' heartbeats, which may take many commits, and then releases the import lock. Expiry never looked at that lock.

**Options.** The loader could write them again if it has been slow, but can be paused after any such look. They do not fit in the last commit.

**The fix.** No session ages while the lock is held, and a heartbeat from before the load's end counts from that end (`LoadedSessions`). The scan for due sessions and the expiry itself both go by that. The versionstamp of the end was stored already, so no format changes.

**Cost.** Two more keys in each scan of a slice.

**The test.** `LoadTest.evenIfTheLoadIsPausedJustBeforeItsEnd`.
