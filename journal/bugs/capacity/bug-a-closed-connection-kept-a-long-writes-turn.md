# A closed connection kept a long write's turn

2027-01-11 · current

**Who found it.** A model, attacking the fixes for overloads on real processes, an hour after they were made. It was never released.

**How it showed.** After 200 clients had had their connections broken five times amid sets of 100 kB, their server served no long write again, even when idle.

**The cause.** An account keeps one task to run at its close. A long write's turn used that, and so did the new timer that refuses a write which cannot begin in time. The timer cleared it as the turn began.

**The fix.** The timer leaves that task alone, and is set only for a write that can be given up, which a long one cannot.

**The cost.** A closed connection's waiting batch of short writes stays in the heap for up to T/2.

**The test** is `BusyCrowdTest.thoseWhoLeaveAmidLongWritesGiveTheirTurnsBack`.
