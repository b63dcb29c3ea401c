# A planned move doubled a limit on sessions

2027-01-09 · current

**Found by** a model, testing the operator's tools.

**How it showed.** A subnet had all three of its sessions. After a planned move its waiting clients came first and got three more, and then the old ones resumed.

**The cause.** No backup held the seats, by which sessions count against a limit.

**The fix.** A backup's note has them, and a planned move writes them as it opens the store. A new kind of item would have kept 0.4 from reading the file. To refuse new sessions until the old ones are back would have kept out clients for whom there was room.

**The cost.** Eight bytes of the file for each seat.

**The test.** `OldStoreTest.aSessionThatIsAwayStillCountsAgainstItsLimit`.
