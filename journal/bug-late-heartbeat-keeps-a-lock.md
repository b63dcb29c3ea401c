# A late heartbeat kept a dead client's lock

2027-01-05 · current

**How it showed.** A heartbeat that was held up for 4.5 s on its way to the store kept a dead client's lock until T + 6.1 s. A pause of 1.8 s and then a cut of 1.8 s gave T + 5.3 s.

**Cause.** A heartbeat counts from its commit. And a frame was dated by when it was read, unless the server had been away for two seconds at a stretch.

**Options.** A heartbeat cannot carry its date, because it is written blind and might replace a newer one. Nor can an old one be made to abort, because on a slow store they all are old.

**Fix.** The server corrects it afterwards (`Backdating`). If one of its ticks that was sent 0.5 s later has overtaken the heartbeat, or the outcome is unknown, and the client then stays silent, a transaction
gives the row the versionstamp of a tick from when it was sent. That conflicts with any newer heartbeat, and needs no new format. The lease has always counted from that time, so nobody expires early.
`PauseDetector` now also dates a frame from the start of any gap of over 0.5 s in which it may have waited.

**Cost.** One transaction for each dead client whose last heartbeat was late.

**Still open.** The date is only in the server's memory for T/2, so if that server dies too, the lock is late as before. Correcting at once would double the heartbeats of an overloaded store.
`AbsenceTest.evenIfThatServerThenDies` is expected to fail.

**Tests.** `AbsenceTest.aHeartbeatThatIsHeldUpWhileItsServerGoesOnCountsFromWhenItWasSent` and `aShortPauseAndAShortCutDoNotAddUp`.
