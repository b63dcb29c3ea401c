# Every listener folded the rack for itself

2027-01-10 · current

**Who found it.** A model, running [the brief's rack at full size](../../measurements/the-limits-at-full-size.md). Every earlier test of a rack under recursive watches had stopped within a minute or two of it.

**How it showed.** Two minutes after the rack's events, all servers were full for a minute, and two listeners expired. With two servers of one core and 2 GB, 1,853 of 5,000 listeners and 21 of 100 stock bystanders lost their sessions.

**The causes.** A listener that only pings never confirms its events, so after two minutes they are [folded](bug-time-passed-for-a-receipt.md) into packs of its own. If those have no room it is made to reconnect, and gets them all again.

1. Each of 5,000 folds read the same 60,000 changes, sorted them and compressed them, at about 3 µs each. All ran at once, with their pages in the heap. A fold that is a round late sends its listener on, or sheds its events.
2. Each replay held two decoded packs, or 2,700 changes. With the watches that each had worked out, a change took 560 bytes and was charged for 120. So 2,500 replays filled the heap, the collector took the core, and handshakes failed.

**The fix.**

- A loop reads and packs a busy watch's history once (`SharedPacks`). A fold takes each such pack as it is, unless the session has other events amid it, or may not see all of it. Only those packs, and its first and last, are made anew. Nothing in the store changes.
- Jobs that pack take turns, the oldest first, in the lane of restores and replays.
- Replays share an eighth of their loop's buffers, so a page may be a part of a pack.

**Measured** with [the script](bug-every-listener-folded-the-rack-for-itself.py), on a core each for the store, two servers and all clients. Each row is one run. The first is of the testers' script, which differs only in that its rack is busy until it dies.

| Code | Followed for | Bystanders lost | Their slowest write after the first 20 s | Listeners lost |
|---|---|---|---|---|
| Before | 330 s | 21 | 12 s | 1,853 |
| Shared packs and turns | 240 s | 0, and 47 reconnected | 9.7 s | 54, and rising |
| And pages by the number that wait for a slice | 350 s | 0, and 5 reconnected | 6.9 s | 40, before any fold |
| **And pages by the number that replay** | 420 s | 0 | 1.6 s | None for 400 s. Then 20, and rising |

The third row's count missed the replays that wait for a list of watches. Its 40 were lost while the clients' one core was so full that a TCP connect took 2 to 3 s.

**What stays open.** These listeners' packs would take 750 MB of each server's 170 MB of room, so nearly all are sent on. One core then needs five minutes to repeat their events, and the shared feed waits for only about six from the rack. Those who are still behind then expire, though they had every event the first time.
To end that, sessions would have to share one stored copy, which is a new format. Or the feed could wait for as long as it is small, which servers of 0.6 would not heed. Neither was tried.

**The cost.** Up to 8 MB of each loop's heap. A crowd's replays read a pack several times.

**The tests** are in `SharedFoldTest`: `aLoopReadsItsListenersEventsOnceToKeepThem` and `aCrowdOnSlowLinksGetsThemAgainWithinItsLoopsMemory`.
