# The archive trusted a clock that it shared with a server

2027-01-09 · current, but for what it leaves open, which [a third clock has mended](bug-clocks-that-were-set-together-spoiled-the-archive.md)

This was left over from [the rule of two clocks](bug-a-wrong-clock-ruined-the-archive.md). An archiver often runs on a server's machine, and then the two are one. Eight days ahead for three seconds, it gave every later change a wrong time.

**Fix.** `ArchiveClock` goes by the time that over half of the servers have reached, and not by the highest. That alone would let one slow clock of two, or a dead server's last tick, hold the archive back.
So it leaves out a clock that is behind what the archive has reached, and a tick from before a time in which no server ran.

**It gave a false warning.** After an outage, one server's tick landed 6.9 s old beside the other's fresh one, and the archiver said that its clock was wrong. `StandbyTest` met that only once an unrelated change had moved its timing. It now warns after three such looks in a row (`ArchiveClockTest`). By reading, the changes of that one look are still dated too early, by up to the outage.

**Cost.** If one of two servers is behind when an archive begins, that archive is behind too, and the archiver warns.

**What no fix can reach.** If the archiver and most servers are ahead together, as on one machine, that looks just like time passing, or like clocks being set right. The archive then takes only zxids until its end has passed.

**Test.** `ArchivedMomentsTest`.
