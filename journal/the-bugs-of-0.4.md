# The bugs of 0.4, and where each stands

2027-01-09 · current, and added to as bugs are found

Models that had written none of the code tested the released 0.4, each on one part. Its core held: no write was lost, and no reply or event was wrong, in 3.6 million replies under kills, pauses, cuts and old disks.
Nearly all that lost data was in the tools that an operator needs on the worst day. Most of it had one of five causes.

| Cause | The rule that replaces it |
|---|---|
| A copy was trusted without being compared. | `promote` compares the trees before it stops the primary. |
| Silence was taken for death. | A store is stopped before it is moved. Where nothing can be stopped, an observation has an age. |
| Descent was guessed from dates and from the size of a zxid. | Whatever forks the history begins a branch. |
| A server guessed what a client had received. | A guess may delay, repeat or hang up. It never drops an event. |
| A server waited in silence while a session ran out. | It hangs up while the session has time to move. |

Each bug that is fixed has [an entry of its own](README.md#the-bugs-of-version-04), which also says what is left of it.

## A second look at the core

Another model then tried what the first had left out: lost power with torn writes, damaged files, cut zones, 15 joins, 9 removals and 6 changes of the copies. Over 229,000 writes, 610,160 replies and 1.3 million events showed no loss and no wrong reply.
It found [a quota that miscounted](bug-a-new-quota-missed-its-own-transaction.md), and four faults of the store's [moves](bug-a-move-filled-healthy-nodes.md) and [status](bug-the-store-counted-on-a-hung-disk.md).

A third recorded 474,277 replies and 1.9 million events under drains, proxies, pauses and cuts, and found none wrong. Four of its five finds needed `force-rejoin`, and the worst [tore transactions](bug-a-force-tore-transactions.md).

## Attempts to break the fixes

Each row is a new model, with the real programs.

| Fixes | What it found |
|---|---|
| Backups, restores and moves | Seven faults. In the worst, a planned move skipped its checks when another store answered at the old one's address, and two clusters gave out one lock. |
| Pauses, cuts and closes | Five faults, two of them new: kazoo lost sessions in an outage beside a dead server, and in a batch that it read slowly. |
| Drains and lists of watches | Four, all new. In the worst, a session that was given up for a gap [gave a lock two holders](bug-a-gap-gave-a-lock-two-holders.md). |
| The standby, the archive and undo | Eight, in undo and in names after a promotion. No acknowledged write was missing from a standby. |
| The store and certificates | Three. In the worst, a force after damage had the last copies ask to be wiped. |
| Names across losses, and undo from a backup | Ten, four of them in the new `restore FILE --path`. Three came from the mends of its earlier finds. |
| Unconfirmed events, handshakes and deadlines | Three, all new: two holders of a lock beside a full port, a first write that waited for 10 s, and [listeners that filled the store](bug-a-replay-never-caught-up.md). The first fix was undone. |
| Quotas, limits and imported passwords | Four, all new. A quicker release under a limit broke other calls, and was undone. |

So most sets of fixes made a new bug, and the tests in virtual time had passed each of those. The mends of these finds were checked by their own tests or by the finder's script, and no further model has tried to break them.
Nor has one tried the fixes for hung disks, unequal memory, the handover, the console, `import --follow` or requests near the limits of size.

## Other checks

**The upgrade.** The released 0.4's own `chaos` twice took a cluster forward, back, forward again and through the confirmation, on crowded cores, and each time before the last fixes. Every promise held, over 631,589 requests with 31 faults, and over 424,855 with 30.

**Speed.** `bin/measure signalbox --rates 150000 --fleet '--seconds 15'` ran in turns on a machine of 32 cores, which that rate saturates. The spread is wider than any difference. The worst run had 2.2 cores stolen by the host, and no p99 for its writes.

| | Writes a second | A server's µs for each |
|---|---|---|
| 0.4 | 125,933, 133,797, 141,250 | 94, 90, 95 |
| With nearly all the fixes | 114,518, 151,441, 141,603 | 106, 88, 89 |

On FoundationDB one fix [does cost](bug-a-hidden-knob-stopped-every-server.md).

## What is open

The [known issues](../README.md#known-issues) list all of it.

| Where it stands | Bugs |
|---|---|
| Tried, and undone | [Clients that lack a server's open files](bug-resumptions-waited-behind-new-sockets.md). [A release that waits under a limit](bug-limits-held-up-releases-and-evicted-old-sessions.md). |
| Argued to be beyond mending, and another model failed to refute that | [A primary while it is cut off](bug-a-cut-off-primary-serves-on.md). [An older copy and then a newer one](bug-each-loss-had-its-own-margin.md#what-no-rule-can-mend). [A ZooKeeper member out of reach](what-no-import-or-archive-can-know.md). [Short pieces of a list, and repeats](what-no-server-can-tell-of-events.md). |
| Argued so, but another model saw a fix to try | [A full backlog, and a missing log](what-no-import-or-archive-can-know.md). [`fdbrestore` within a lease](bug-a-lone-nodes-old-disk-kept-sessions.md). [A busy listener's expiry](bug-a-replay-never-caught-up.md). |
| Not reached | [The store node that stayed behind](bug-a-store-node-stayed-behind.md), the time to return after a crash of the whole store, a standby's first copy of an overloaded primary, and memory beyond the budgets. |

**Leads** that nobody has run:

- Names that have jumped several times can pass 2^31.
- `restore --overwrite` may give out a version of lost history.
- A killed undo may leave a container that is never reaped.
- `status` advises a restore when it merely cannot ask some nodes.
- Events, forces and moves beside nodes of 0.4. Hedged commits and quotas on FoundationDB. Curator across a promotion.
