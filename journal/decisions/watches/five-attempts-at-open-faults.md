# Five open faults of events and imports, and what their fixes cost

2027-01-10 · current

**The problem.** A model, reading the known issues, proposed a fix for each of five. Another built four and argued the fifth. **None is in the code.** All figures are from virtual time.

## A persistent watch misses changes across an import

[The patch](logging-everything-after-an-import.patch) has the import register a watch that stands for all unknown ones. Until the longest timeout has passed, each write then logs its changes for every watch that could exist. A list replays those from its client's zxid.
That mends `LoadedWatchTest.betterStillItIsToldOfThoseChanges`. But this is what a thousand plain writes then leave in the store, with nobody watching:

| Writes | Today | With the patch |
|---|---|---|
| Sets of `/a/x` | 8 rows, 0.3 kB | 6,009 rows, 157 kB |
| Sets of `/a/b/c/d/x` | 8 rows, 0.3 kB | 9,009 rows, 283 kB |
| Creates under `/a` | 3,039 rows, 93 kB | 12,039 rows, 347 kB |
| Creates under `/a/b/c/d` | 3,034 rows, 111 kB | 15,034 rows, 517 kB |

At 20,000 sets a second, that is 5 to 8 million rows in the 40 s after a cut-over, and every server reads each change. [An earlier attempt](../../bugs/watches/bug-a-load-brings-no-persistent-watches.md) filled a real store so. Every import would pay, since ZooKeeper's files do not show whether any client has such a watch.

**The proposal was another: to load the end of ZooKeeper's log.** That cannot mend this test, whose changes come after the cut-over and are in no log of ZooKeeper's. Alone it would tell a watch of a creation and not of the deletion that followed. So we did not build it.

**Why no cheap fix exists.** Take a write to any znode while an imported session is still away. In one run that session then lists a recursive watch above it, and in the other it does not. The servers see the same until then, and a znode that came and went leaves nothing in the tree.
So they must log every write, hold every write, or miss the event. One row for each change would do, but then each returning listener must read all of them.

## A reply passes the event of a late list

[The patch](hanging-up-for-a-missing-list.patch) hangs up once where two pings are taken for no list while a change is waiting. The next connection guesses as before.
It fails nine cases of 163. Stock Go whose only watch has fired, after a plain crash of its server, waits for its two pings, loses its call, and waits for two more. That is 4T/3 in place of 2T/3.
Nor does it close the fault: a list that stalls twice passes just the same, and a short piece or a late login never comes to that guess. [The proofs](what-no-server-can-tell-of-events.md) hold for any number of hang-ups, since both runs can repeat their bytes on each connection.
[The wait for a login](../../bugs/watches/bug-a-read-ahead-of-a-login-loses-an-event.md) is the part that could be mended.

## A watch that is set again unread gets a later change's event

[The patch](keeping-every-one-shot-event.patch) keeps a session's log, packed as for a persistent watch, once it has had more than 16 events in a round. **It works:** `EventRetentionTest.evenIfItsClientGoesOnSettingItWithoutReading` passes.
Its first half alone did not, because a replay reads no log once the spent watch's subscription has gone. With that half, the other tests of retention, feeds and costs passed.

It is cheaper than [we had thought](../../bugs/watches/bug-a-watch-set-again-got-a-later-event.md). Twenty clients with five events a second each had 187 kB of logs after five minutes, where they have 148 kB today.

We left it out for the main job, whose sessions have about 30 events in a round. By arithmetic, each of the 60,000 would read and pack its log every round, which is 4,000 more commits a second. Their four minutes of events would also take the room of listeners, which are hung up on when they have none.
The gain is the first change's event for a client that pipelines the same watch and reads nothing for over 1.5 T. We had no idle machine on which to measure the main job, so **this one deserves another try.**
It should then keep such events from marking a gap or sending their client on. By reading both can happen, though two runs with little room did not show the latter.

## Go gets an event again if it draws the same order twice

[The patch](comparing-a-third-list.patch) hangs up a second time, and compares a third list. That squares Go's chance, from 1 in 250 to 1 in 62,500 with 130 watches, and never removes it.
Node.js always repeats its order, so it would lose its waiting calls twice at each such reconnect, and two of its tests fail. Go's repeat shows only on its session channel. To tell the two apart by their later calls would be a new guess at a library.
The other repeats of Go have [their proofs](what-no-server-can-tell-of-events.md).

## An import misses a lost log, or a ZooKeeper that runs

No import can close these. Each row has two runs in which it sees the same.

| One run | The other |
|---|---|
| A log that ended an epoch is lost. Its writes set a znode that the import may not read, and either ZooKeeper logs no digests or nothing follows. | Those writes never came. The files, the zxid and the count of znodes are the same. |
| A firewall begins to reject a member's ports. | The member stops. |
| ZooKeeper is started again after the import's last look. | It is not. To go on looking would only tell of two services that have both served. |

The proposal was to compare the live tree's Stats before the cut-over. That would find a lost set of a znode that anybody may read. It takes a session on ZooKeeper and a call for every znode, where an import today opens none. **We did not build it.**
`ReplayTest.aMissingLastLogOfAnEarlierEpochIsFoundThoughNothingLaterDependsOnIt` is expected to fail.
