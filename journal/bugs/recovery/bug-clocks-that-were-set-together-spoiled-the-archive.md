# Clocks that were set together spoiled the archive

2027-01-09 · current

[The rule of most clocks](bug-the-archive-trusted-a-shared-clock.md) left two faults, which we had found by reading.

- If the archiver and most servers were eight days ahead for a moment, as on one machine, every change of the next eight days had that time, and all but the last base counted as too old to keep.
- After an outage, old ticks made the servers seem behind. The first changes got the time of those ticks, so the tree "as of" a time in the outage had changes from after it.

**Cause.** The archive knew only wall clocks, and its times could not go back. We had held the first to be beyond mending, since a wrong jump looks like a right one. But the archive need not know which it was.

| Option | Verdict |
|---|---|
| Never follow a jump. | Clocks that are set right would leave it wrong for good. |
| Let times go back, and take the latest moment that had a time. | Clocks that are briefly an hour behind would then hide that hour. |
| **Note each jump, in either direction, and refuse a time that came twice.** | Chosen. So is the hour refused that repeats when summer time ends. |

**Fix.** `ArchiveClock` also reads the steady clock. Once the archiver and the servers have agreed, it goes by that while they do not, so old ticks date nothing. A new archiver waits up to 2 s for new ticks.
If they agree on a time that is over 5 s from the steady clock's, the manifest gets a `ClockJump`, where 0.4 passes over it. Ages leave jumps out. In an archive whose clocks have gone back, a command first turns a time into a zxid.

Two more cases turned up on the way. A suspended machine's steady clock stands still, which looks like a jump, so changes from inside the span cancel it. And in a backlog, one change from a server that was ahead lifted all the rest to the present.

**What no fix can reach.** Clocks that go ahead while no archiver runs look just like a long absence from an idle cluster. Files then age by that. Once the clocks are back, the times in that span are refused, with both zxids.

**Test.** `ArchivedMomentsTest` and `ArchiveClockTest`.
