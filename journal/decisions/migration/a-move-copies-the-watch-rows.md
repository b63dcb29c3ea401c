# A move copies the watch rows, and no load expires a live client

2027-01-10 · current

**The problem.** In 0.5 nearly every large migration cost live clients their sessions and locks. A model, reading the known issues, showed it on real processes:

| What was done | What happened |
|---|---|
| Ten Curator clients cached a directory, one service left it, and the operator cut over from ZooKeeper. Nothing else was written. | All ten expired. |
| A planned move with 20,000 watches, or with 12,000 listeners | Idle clients expired for a sibling of their node, and listeners though they had had every event. |
| A node was deleted and made anew after a planned move, before its watcher was back. | It was told `DATA_CHANGED`. |

**The cause.** A move took at most 6 MB of watches and events, and 16,000 one-shot watches. An import takes none. For the rest, `GapSearch` looked in the tree for any change since the client's last *reply*, and expired the session if it found one.
But an event draws no reply, so it could not tell a change that had been delivered from one that had not.

## The rule

- **A planned move or promotion is our own history.** It copies the rows as they are, so to a session it is any reconnect.
- **An import is history that we never had.** A session gets what ZooKeeper gives at any reconnect, with one improvement: a watched node with a later czxid gives `DELETED`.

That deleted `ListenerScan`, which chose what fitted, its `ReadRounds`, and `GapSearch`: 663 lines. `Listeners` stays to read the backups of 0.5.

## What is copied

`WatchScan` reads each session's state, its subscriptions and its whole log, with the saved events, the folded ones and the marks of loss. It also reads the shared feed, its histories, its long ACLs and the mark of its trimming.
The rows that list a subscription under its watch, and the registrations, are derived again. Nothing is held but the sessions and 32 MB of pages.

[An earlier entry](../../bugs/watches/bug-a-gap-gave-a-lock-two-holders.md) dismissed this, because the stores' versionstamps differ. But only their encoding does: the new store skips past the old one's numbers, and every row has at most one, at a known place. `WatchRows.recode` is 15 lines.

Four things did not follow from the rows alone.

| The trap | What we do |
|---|---|
| A loaded session's heartbeat says that it has received all through the load, since that field doubles as its limit. The shared feed would not wait for it, and a real gap would be hidden. | A moved session keeps its epoch and its true `received`. That it has not been back shows by an epoch from before the load. Its spent watches stay known too, so Go waits for no list. |
| The new cluster may have run for days, with higher versions. By its clock the copied feed is long overdue, and would go at once. | `Trimmer` takes nothing from before the end of a load for older than that. |
| A session's first epoch is read as a time, to tell for how long its owner has been silent. Another store's version would make it look younger. | It becomes 1, which is older than anything. |
| A stop aborts every write to the tree, but not upkeep. A fold that commits between two pages of a log would lose events. | Trims and updates of a session's rows now conflict with the stop. `CostTest` did not change. |

## At full size

60,000 sessions had seven recursive watches and five one-shot ones each, and were owed 14 events from before the stop and 14 from after it. The commands had heaps of 256 MB.
Both clusters had one store node and one server. They and the commands shared four cores of a busy machine, which lost up to a third of its time to other guests. A script resumed the sessions and compared their events.

| What | No cluster served for | The machine's load, on 32 cores | Sessions checked, all right |
|---|---|---|---|
| A planned move, with a file of 56 MB | 24.0 s: 8.3 s to back up and 15.5 s to restore | 109 | 60,000 |
| The same again | 14.3 s: 4.7 s and 9.6 s | 65 | 1,000 |
| A planned promotion | 11.1 s | 101 | 8,572 |
| The same again | 5.8 s | 49 | 60,000 |

In the second move the watches took 2.1 s to read and 4.6 s to write, so about half of the time. We did not measure an idle machine, three copies, a far standby or FoundationDB.
A client gives its own session up if it reaches no server for its timeout. So at this size a move needs timeouts of 30 s or so, and a promotion is the better way.

## The checker follows sessions through all three

`CutOverTest` runs a simulator's seed with its faults, crashes every server, changes stores, and strikes again. The checker allows a move nothing but that sessions age anew. 25 seeds of a move and 25 of a promotion passed.
To see that it can fail, we left the rows out of a move, and expired listeners after an import. It reported `resumable` for the first, and `service` for the second.

The import's runs found three things.

- **A bug of this change.** With `GapSearch` gone, a persistent watch was told whatever the shared feed happened to hold from before its subscription. So it could hear of a creation and never of the deletion. It now fires only from its subscription on (`LoadedWatchTest.itIsNotToldOfAPartOfThoseChanges`).
- **A write behind an abandoned handshake can land after a newer one,** in 2 seeds of 25. ZooKeeper's files do not say which connection had a session last, so an imported session has no epoch, and its first handshake is never suspect. `AbandonedHandshakeTest` shows just that, and is expected to fail. To suspect them all would hold back every client's first write after an import until its ping, and ZooKeeper applies such a write at any reconnect. No move showed it, since that keeps the epoch. That client now stops before an import.
- **The known late lists of Go and Node.js.** The checker passes over the watches of a session whose list was over T late, and the test takes only seeds with pieces of the stock size.

## Options not chosen

| Option | Why not |
|---|---|
| Carry what fits, and give the rest ZooKeeper's behaviour | It loses events of our own history in silence, and keeps the 444 lines that choose. |
| Expand the shared feed into each session's log, as 0.5 did | 60,000 listeners of 1,000 events are 60 million entries. The feed has them once. |
| Copy while the primary serves, and catch up after the stop | No log says which of these rows have changed. It would need a second stream, which every `addWatch` pays for. |
| A second file beside the backup | A script that copies one file would lose it. |
| Hide the rows behind the sessions' items, where 0.5 passes over them | A block has a limit, so it needs a second way for the rest. The way back to 0.5 restores with the new version anyway. |

## Wrong guesses

- **That one page after another would do.** With the store 80 ms away, 20,000 changes in the shared feed and their history took 21.7 s. `RangeScan` now guesses from a page's first and last keys where the next 1, 2, 4 and more pages end, and reads those side by side. That takes under 4 s, and needs no knowledge of what the keys mean.
- **That `GapSearch` could stay for a while.** With all rows copied it still expired a session whose only watch was spent and saved, since that has no subscription.
- **That it served only loads.** It also caught a persistent watch of Go whose list came so late that its subscription had gone. Such a session still expires, now without a look at the tree, and so even if nothing has changed. That takes a list that is held up for two pings and a round, over 2 T.

## What is left

- After an import a persistent watch misses the changes from before its client is back, and a one-shot watch misses a node that came and went. ZooKeeper does both at every reconnect.
- A backup of 0.5 has no more than it had. Its marks for lack of room cannot be told from real ones, so those sessions still expire. `restore --planned-move` warns.
- A session that is moved twice before its client is back has a limit, as before. The shared feed then waited for it only for twice the longest timeout, which [is mended](../../bugs/recovery/bug-a-move-after-a-cold-start-loses-shared-events.md).
- Servers of 0.5 on the new store lack the rule of `Trimmer`. If they have run for minutes with higher versions, a listener that is owed a shared event can expire.

**The tests.** `MovedWatchTest`, `PromotedWatchTest`, `CutOverTest`, `LoadedWatchTest`, and `LateWatchListTest.oneThatComesAfterItsSubscriptionHasGoneCostsTheSession`.
