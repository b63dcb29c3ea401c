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

A fourth mixed nodes of 0.4 and 0.5, with five copies, zones and resizing. Its 201,032 replies and 406,107 events were right. It found five outages and refusals, of which the worst [stopped a store on slow disks](bug-slow-syncs-filled-the-order-log.md).

## Later looks at the clients and the tools

A model compared the stock clients on 0.4 and on the mended code, and found two things that our fixes had made much worse.
[A light load stopped FoundationDB](bug-a-batch-for-every-commit-stopped-foundationdb.md), whose cost we had measured only on one machine. And [one frozen machine expired every Node.js client](bug-an-outage-drove-clients-to-a-paused-server.md).
Another found six faults in the operator's tools. Three gave a lock two holders: [an export](bug-an-export-gave-a-lock-two-holders.md), [a promotion that listeners stretched](bug-listeners-stretched-a-promotion.md), and one that [followed an eviction](bug-a-waiter-took-a-lock-with-its-old-node.md).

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
| Evictions, replays and full ports | Three, all from [a warning to evicted holders](an-evicted-holder-is-only-suspended.md), which was undone. |
| Set-back stores, the backlog and exports | Four. Two were new: [an archiver discarded its backlog](bug-a-fork-discarded-the-archives-backlog.md) when a lone node moved, and an export that waited gave a lock two holders. |

So most sets of fixes made a new bug, and the tests in virtual time had passed each of those. The mends of these finds were checked by their own tests or by the finder's script, and no further model has tried to break them.
Nor has one tried the fixes for the console, the HTTP port, small heaps, rates by password, long counts of quotas, slow checkpoints or stale fullness.

## Other checks

**The upgrade.** The released 0.4's own `chaos` twice took a cluster forward, back, forward again and through the confirmation, on crowded cores, and each time before the last fixes. Every promise held, over 631,589 requests with 31 faults, and over 424,855 with 30.

**Speed.** `bin/measure signalbox --rates 150000 --fleet '--seconds 15'` ran in turns on a machine of 32 cores, which that rate saturates. The spread is wider than any difference. The worst run had 2.2 cores stolen by the host, and no p99 for its writes.

| | Writes a second | A server's µs for each |
|---|---|---|
| 0.4 | 125,933, 133,797, 141,250 | 94, 90, 95 |
| With most of the fixes | 114,518, 151,441, 141,603 | 106, 88, 89 |

## What is open

The [known issues](../README.md#known-issues) list all of it.

| Where it stands | Bugs |
|---|---|
| Tried, and undone or not taken | [A release that waits under a limit](bug-limits-held-up-releases-and-evicted-old-sessions.md). [Telling an evicted holder first](an-evicted-holder-is-only-suspended.md). [A hidden knob of FoundationDB](bug-a-batch-for-every-commit-stopped-foundationdb.md). [A primary while it is cut off](bug-a-cut-off-primary-serves-on.md). [Locks while most calls fail](bug-locks-stayed-while-most-calls-failed.md). [Short pieces of a list, and Go's wait](what-no-server-can-tell-of-events.md). [A moving client's rate](bug-a-moving-client-gets-less-than-its-rate.md). [A restarted cache's watches](bug-a-restarted-cache-was-refused-its-watches.md). |
| Argued to be beyond mending, and another model failed to refute that | [An older copy and then a newer one](bug-each-loss-had-its-own-margin.md#what-no-rule-can-mend). [Repeats to persistent watches](what-no-server-can-tell-of-events.md). |
| Argued so, in words that no other model has tried to refute | [A whole disk, or every node, set back](bug-a-set-back-store-needed-an-option.md#what-no-rule-can-mend). [What an import cannot see](what-no-import-or-archive-can-know.md). [What is left of sessions](what-no-server-can-tell-of-sessions.md). |
| With a fix left to try | [The audit log's last lines](bug-the-audit-log-missed-expiries.md), whose patch has run only in virtual time. |
| Not reproduced | [The store node that stayed behind](bug-a-store-node-stayed-behind.md). |
| Not reached | The time to return after a crash of the whole store, a store that is left with one voter, and a node whose small disk was filled. |

**Leads** that nobody has followed:

- Under a soft quota, concurrent sets of 20 shared nodes once took 718 ms, against 41 on 0.4.
- On links of a few kB a second, 7 of 30 live listeners expired. Drains beside slow replays ran out of time.
- A nearly full disk may let `remove` overfill other nodes. A small voter that leads just after joining may stall writes.
- Writes of 30 kB once waited 34 s across FoundationDB's recoveries.
