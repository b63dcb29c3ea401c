# Watches off the common path

2027-01-08 · current

## Problem

Each request asked its session's tallies, garbage collector, packer and restoration whether they had anything to do, and each reply was noted in three more objects. A session is cold when its request comes, so each of those was a cache miss.
In a profile of the main job, methods that only compare two numbers (`noteProgress`, `isDue`, `takeReplay`, `hasUndeliveredThrough`) took 0.2 to 0.3% of a server each.

An event also left young objects in old ones: in its session's queue, in its subscription's list of unsaved events, and for a persistent watch in two lists more. That is what [makes a young collection long](../../experiments/turns-threads-and-collectors.md).

## Options

| Option | Verdict |
|---|---|
| **One face, `Watcher`, and one flag in the session** that the watcher sets when it has an event or a step | Chosen. A request that names no watch reads only that flag. |
| A timer for each session's next round | Not built. Thousands of long timers would deepen the heap through which every short one moves. |
| A sweep that visits every session twice a second | Built first, and replaced. By count it touches seven cold objects for each visit. |
| **A sweep over one array of due times** | Chosen. A session is visited a few times for each round, or each second if its client may need a tally. |
| A list of events in the loop's arena, linked by numbers | Not built. A catch-up adds changes out of order, so it would need a second structure. |
| **Queues that a session borrows by number** | Chosen. They are the same priority queues, and the lowest numbers stay in the cache. |
| A table of our own for a session's subscriptions | Not built. It would save about three misses for each event, or 0.3 µs for a write of the main job. |

Besides, a subscription keeps its last events as zxids and ordinals, and is itself the link in its watch's list of listeners. A change keeps its encoded event and the watches that it fires, for all sessions.
A round of garbage is one commit where it was two, and no longer conflicts with its session's writes. The tail decodes its markers only when they change.

## What it gained

These are single profiles on six cores of a crowded machine. A hundred stock Java clients had one recursive watch, and 1,000 sets a second made 4 million events. One client was cut every 4 s. Each got every zxid, in order.

| Share of the server's CPU | 0.3 | Now |
|---|---|---|
| Turning changes into frames | 25.5%, or 2.0 µs an event | 6.6%, or 0.5 µs |
| Of that, keeping last events and copies | 14.7% | [none](one-horizon-for-events.md) |
| The kernel's `sendto` | 19.1% | 37.6% |
| All, in seconds | 34.0 | 33.2 |

With eight listeners, which have the events in their own logs, and 3,000 sets a second, the first row went from 9.1% to 4.5%.

**The whole server was no cheaper there.** The kernel took what we had saved. We believe that quicker turns put fewer events into each packet, but did not count the packets.

In a herd, all the code that hands out the event is now 0.9% of a server's samples, and `sendto` 14%. We meant to try telling more than 64 sessions in a turn, and did not.

## Wrong guesses

**That 40 seeds were enough for the rewrite.** When the list of a change's watches moved into the change, one condition was left behind: a change that is only inferred from its node fires no persistent watch.
A client with both kinds on one node then got a missed event twice. All of the server's tests and the first 40 seeds passed, and eight of the next 200 failed. `aMissedChangeThatFiresBothKindsOfWatchIsOneEvent` holds it now.
