# One horizon for the events that are kept

2027-01-08 · replaced in part by [Time passed for a receipt of events](../../bugs/watches/bug-time-passed-for-a-receipt.md)

## Problem

No client confirms an event, so what has been sent is kept for a while. [Each bug in that](../../bugs/watches/bug-kept-events-filled-the-store.md) had added a form: *last events* for a link that is slower than four minutes, *replayed events* for a second such link, and *copies* for a listener whose shared feed has no room.
Each had its own key, its own rule for going and its own place in a reconnect, and the copies had a second budget. Two were built in memory for every event, in case they should be needed. That was [over half of what an event cost](watches-off-the-common-path.md) a server's own code.
A reconnect and a compaction each merged the log, the histories and the shared feed in code of their own.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Each round writes what the session was sent as packs, from memory | A herd multiplies the shared feed by its size, and each event is still copied. |
| Merge the shared events into the log's own packs, above its trim mark | A log that is not trimmed is trusted to have every change of its one-shot watches. And a compaction must move the mark, so it would take the newest pack too. |
| Leave such packs among the log's keys, beneath the mark | A server of 0.3 would pass over them in silence during an upgrade. |
| **Fold on demand, from the store, into packs under the copies' keys** | Chosen. Servers of 0.3 read and drop those. |

## Choice

`Retention` has one list of rounds, and one horizon: four minutes, 16 MB, or no room. It keeps only numbers for an event. When a stretch of the log or of the shared feed must go and its events must not, `LogPacker` reads that stretch and *folds* it:
what the persistent watches were sent becomes packs, and the log is trimmed. That serves all three old cases, and a fourth, in which changes that an ACL hid fill the log. Such packs are compressed once the upgrade is confirmed.

The *newest* 4 to 8 kB outlast the horizon for as long as the slowest link could hold them. Two rolling zxids say where they begin. A compaction can overtake a session that has moved, so a new mark tells it that place, and it folds them too.
A reconnect, the packer and a compaction now share one `LogReader`. One share of one budget counts a session's watches and its kept events, with the room that the two budgets for events had together.

Three guards bound a fold. One that takes a whole round is given up, and so is one that would need a subscription which has gone. Both are marked like any events that had no room. And one zxid with over 64 kB of events, a *burst*, stays among the newest only while it has room.

At first a burst was never among them. That lost its last 4 kB in silence, which 0.3 had promised. To keep just those would need a horizon inside a zxid, where keys, marks and trims all go by whole ones. So all of it is kept, and if it must be shed,
its mark stays for as long as the slowest link could hold it. A compaction, which has no budget, keeps its last 16 kB. `EventBudgetTest` has a case for each guard, and `EventRetentionTest.soTheyAreIfOneRequestMadeFarMore` the promise.

## What it cost

- The last events were thinned, so that each path kept its last of each type. The newest are simply the last ones, with no gap, as the guide always said. So after four minutes a busy path does crowd out a quiet one.
- A fold reads what a copy had in memory: at most once for each event, and only when there is no room or after four minutes.

## Wrong guesses

**That it would be much shorter.** The files of retention went from 2,028 lines to 1,627, and ten forms became seven. But the rules themselves stayed, and the watches' code as a whole grew by some 400 lines, with its [new face](watches-off-the-common-path.md) and [polling](polling-while-redirecting.md).
