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

Each bug that is fixed has [an entry of its own](../history.md#the-bugs-of-version-04), which also says what is left of it.

## A second look at the core

Another model then tried what the first had left out: lost power with torn writes, damaged files, cut zones, 15 joins, 9 removals and 6 changes of the copies. Over 229,000 writes, 610,160 replies and 1.3 million events showed no loss and no wrong reply.
It found [a quota that miscounted](capacity/bug-a-new-quota-missed-its-own-transaction.md), and four faults of the store's [moves](store/bug-a-move-filled-healthy-nodes.md) and [status](store/bug-the-store-counted-on-a-hung-disk.md).

A third recorded 474,277 replies and 1.9 million events under drains, proxies, pauses and cuts, and found none wrong. Four of its five finds needed `force-rejoin`, and the worst [tore transactions](store/bug-a-force-tore-transactions.md).

A fourth mixed nodes of 0.4 and 0.5, with five copies, zones and resizing. Its 201,032 replies and 406,107 events were right. It found five outages and refusals, of which the worst [stopped a store on slow disks](store/bug-slow-syncs-filled-the-order-log.md).

## Later looks at the clients and the tools

A model compared the stock clients on 0.4 and on the mended code, and found two things that our fixes had made much worse.
[A light load stopped FoundationDB](store/bug-a-batch-for-every-commit-stopped-foundationdb.md), whose cost we had measured only on one machine. And [one frozen machine expired every Node.js client](sessions/bug-an-outage-drove-clients-to-a-paused-server.md).
Another found six faults in the operator's tools. Three gave a lock two holders: [an export](migration/bug-an-export-gave-a-lock-two-holders.md), [a promotion that listeners stretched](recovery/bug-listeners-stretched-a-promotion.md), and one that [followed an eviction](sessions/bug-a-waiter-took-a-lock-with-its-old-node.md).

## Attempts to break the fixes

Each row is a new model, with the real programs.

| Fixes | What it found |
|---|---|
| Backups, restores and moves | Seven faults. In the worst, a planned move skipped its checks when another store answered at the old one's address, and two clusters gave out one lock. |
| Pauses, cuts and closes | Five faults, two of them new: kazoo lost sessions in an outage beside a dead server, and in a batch that it read slowly. |
| Drains and lists of watches | Four, all new. In the worst, a session that was given up for a gap [gave a lock two holders](watches/bug-a-gap-gave-a-lock-two-holders.md). |
| The standby, the archive and undo | Eight, in undo and in names after a promotion. No acknowledged write was missing from a standby. |
| The store and certificates | Three. In the worst, a force after damage had the last copies ask to be wiped. |
| Names across losses, and undo from a backup | Ten, four of them in the new `restore FILE --path`. Three came from the mends of its earlier finds. |
| Unconfirmed events, handshakes and deadlines | Three, all new: two holders of a lock beside a full port, a first write that waited for 10 s, and [listeners that filled the store](watches/bug-a-replay-never-caught-up.md). The first fix was undone. |
| Quotas, limits and imported passwords | Four, all new. A quicker release under a limit broke other calls, and was undone. |
| Evictions, replays and full ports | Three, all from [a warning to evicted holders](../decisions/sessions/an-evicted-holder-is-only-suspended.md), which was undone. |
| Set-back stores, the backlog and exports | Four. Two were new: [an archiver discarded its backlog](recovery/bug-a-fork-discarded-the-archives-backlog.md) when a lone node moved, and an export that waited gave a lock two holders. |
| Quotas, the HTTP port, rates by password and shared events | Two, both open: [a new quota's count](capacity/bug-a-new-quota-misses-writes-under-way.md), and [probes](operations/bug-abandoned-requests-fail-the-probes.md). |

So most sets of fixes made a new bug, and the tests in virtual time had passed each of those. The mends of these finds were checked by their own tests or by the finder's script, and no further model has tried to break them.
Nor has one tried the fixes for small heaps, slow checkpoints, stale fullness, old copies under all nodes, the archive after a fork, or one-shot watches in a move.

## Other checks

**The upgrade.** The released 0.4's own `chaos` twice took a cluster forward, back, forward again and through the confirmation, on crowded cores, and each time before the last fixes. Every promise held, over 631,589 requests with 31 faults, and over 424,855 with 30.

**Speed.** `bin/measure signalbox --rates 150000 --fleet '--seconds 15'` ran in turns on a machine of 32 cores, which that rate saturates. The spread is wider than any difference. The worst run had 2.2 cores stolen by the host, and no p99 for its writes.

| | Writes a second | A server's µs for each |
|---|---|---|
| 0.4 | 125,933, 133,797, 141,250 | 94, 90, 95 |
| With most of the fixes | 114,518, 151,441, 141,603 | 106, 88, 89 |

## The closing check

Three models that had written no fix ran it once, side by side on cores of their own. That was on `a7f33ae9`, before [one last fix](recovery/bug-a-promotion-deleted-an-unused-container.md).

| Check | Result |
|---|---|
| A record under load and faults, with three copies | Held, over 963,726 replies and 3.8 million events. |
| With five copies | Held, over 691,842 replies and 2.5 million events. |
| On FoundationDB | Held, over 152,037 replies and 269,438 events. |
| 0.4 upgraded, rolled back, upgraded and confirmed, with TLS, a quota, an archiver and a standby | All 45,858 acknowledged writes and all sessions were kept. This and the next ran later, beside other tests. |
| Disks of 0.2 to 0.4, backups of 0.1 to 0.4, and an archive of 0.4 | Each opened whole, but for the differences that the guides state. |
| The tarball, without root or a JDK | It worked, but its guides' links to sources are dead. systemd and Docker were not tried. |

The records' checkers count repeats to persistent watches, and do not fail for them. The script for [a new quota's count](capacity/bug-a-new-quota-misses-writes-under-way.md) failed.

One whole run of the tests on that commit failed `GreedyClientsTest`, where honest clients waited for 4 s, and `ResizingChaosTest`, where a Node.js session with a T of 4 s expired. Both happened in the run's first minutes, while other builds and clusters were at work. That is the likely cause, but it was not proved.

**What the fixes cost.** The main job ran on 0.4 and on that commit in turns, [at fixed rates](../../docs/performance.md#on-one-machine). These are the writes' p99 in ms.

| Writes a second | 0.4 | 0.5 |
|---|---|---|
| 62,000 | 84 / 17 / 62 | 803 / 18 / 19 |
| 76,000 | 549 / 19 / 16 | 27 / 19 / 21 |
| 92,000 | 1,327 / 53 / 31 | 88 / 25.2 / 28 |
| 101,592 | 1,204 / 45 / 26 | 236 / 29 / 1,974 |
| 112,005 | 1,360 / 56 / 41 | 196 / 274 / 77 |

The host stole 2 to 6 cores from the first run of 0.4, and next to none from the others. At 76,000 the servers' CPU for a write was the same, and at 62,000 it was 8% more. Three runs cannot tell whether the fixes caused the worse tails.

## What is open

The [known issues](../../docs/known-issues.md) list all of it.

| Where it stands | Bugs |
|---|---|
| Tried, and undone or not taken | [A release that waits under a limit](capacity/bug-limits-held-up-releases-and-evicted-old-sessions.md). [Telling an evicted holder first](../decisions/sessions/an-evicted-holder-is-only-suspended.md). [A hidden knob of FoundationDB](store/bug-a-batch-for-every-commit-stopped-foundationdb.md). [A primary while it is cut off](recovery/bug-a-cut-off-primary-serves-on.md). [Locks while most calls fail](sessions/bug-locks-stayed-while-most-calls-failed.md). [Short pieces of a list, and Go's wait](../decisions/watches/what-no-server-can-tell-of-events.md). [A moving client's rate](capacity/bug-a-moving-client-gets-less-than-its-rate.md). [A restarted cache's watches](watches/bug-a-restarted-cache-was-refused-its-watches.md). |
| Argued to be beyond mending, and another model failed to refute that | [An older copy and then a newer one](recovery/bug-each-loss-had-its-own-margin.md#what-no-rule-can-mend). [Repeats to persistent watches](../decisions/watches/what-no-server-can-tell-of-events.md). |
| Argued so, and refuted in part by reading. A server that outlives a rollback could note it, a following import could ask the live ensemble, and a C client could keep its connection, though not its batch. None of that was built. | [A whole disk that is set back](recovery/bug-a-set-back-store-needed-an-option.md#what-no-rule-can-mend). [What an import cannot see](../decisions/recovery/what-no-import-or-archive-can-know.md). [What is left of sessions](../decisions/sessions/what-no-server-can-tell-of-sessions.md). |
| With a fix left to try | [The audit log's last lines](security/bug-the-audit-log-missed-expiries.md), whose patch has run only in virtual time. [Curator behind a stalled proxy](sessions/bug-a-stalled-proxy-gave-a-lock-two-holders.md). [A new quota's count](capacity/bug-a-new-quota-misses-writes-under-way.md). [An ACL's version after an undo](recovery/bug-an-acl-version-came-again-after-an-undo.md). [Listeners on slow disks](watches/bug-slow-disks-send-listeners-on.md), which our fixes made worse than in 0.4. |
| Not reproduced | [The store node that stayed behind](store/bug-a-store-node-stayed-behind.md). |
| Not reached | The time to return after a crash of the whole store, a store that is left with one voter, and a node whose small disk was filled. |

**Leads** that nobody has followed:

- By reading, `export`, `backup --planned-move` and `promote` skip the check for a set-back store if they come straight after `fdbrestore`, before any server has run.
- By reading, `restore FILE --path` can put back a renamed copy of a node whose name only looks sequential.
- Of 144 live clients with a T of 6 or 10 s, 7 of Node.js expired at a server that was paused for 12 s, 3 of kazoo after an outage of 30 s beside a dead server, and 13 behind a proxy that checked only TCP, with two servers cut off. On 0.4 it was 8, 7 and 20, in one run each.
- On FoundationDB, 19 of 152,037 requests waited for 5 s or more while their server answered others.
- A nearly full disk may let `remove` overfill other nodes. A small voter that leads just after joining may stall writes.
- Writes of 30 kB once waited 34 s across FoundationDB's recoveries.

## Each bug

A bug counts as fixed in part if its entry or the known issues name something that is left. [The table above](#what-is-open) says which of those rests were tried, or are held to be beyond mending.

### Not reached

- [A new quota misses writes that are under way](capacity/bug-a-new-quota-misses-writes-under-way.md)
- [A slow listener learns too late that its server has gone](watches/bug-a-slow-listener-learns-late-of-a-close.md)
- [A stalled proxy gives a Curator lock two holders](sessions/bug-a-stalled-proxy-gave-a-lock-two-holders.md)
- [Abandoned requests make probes fail](operations/bug-abandoned-requests-fail-the-probes.md)
- [An ACL's version comes again after an undo and a loss](recovery/bug-an-acl-version-came-again-after-an-undo.md)

### Tried and failed

- [A knob that no client can see stopped every server](store/bug-a-hidden-knob-stopped-every-server.md)
- [A moving client gets less than its rate](capacity/bug-a-moving-client-gets-less-than-its-rate.md)
- [Slow disks send healthy listeners on](watches/bug-slow-disks-send-listeners-on.md)

### Fixed in part

- [A client was told "expired" before its nodes were gone](sessions/bug-a-client-was-told-expired-before-its-nodes-were-gone.md)
- [A compaction closed a connection that had just resumed](sessions/bug-a-compaction-closed-a-new-connection.md)
- [A primary that was only cut off served on](recovery/bug-a-cut-off-primary-serves-on.md)
- [A listener of a fast stream expired at its next reconnect](watches/bug-a-fast-listener-expired.md)
- [A fork discarded the archive's backlog](recovery/bug-a-fork-discarded-the-archives-backlog.md)
- [A full port expired live clients](sessions/bug-a-full-port-expired-live-clients.md)
- [An expiry for a gap gave a lock two holders](watches/bug-a-gap-gave-a-lock-two-holders.md)
- [A guess ended a list of watches](watches/bug-a-guess-ended-a-list-of-watches.md)
- [A loaded TTL node went early](recovery/bug-a-loaded-ttl-node-went-early.md)
- [A lock waited behind heavy leftovers](sessions/bug-a-lock-waited-behind-heavy-leftovers.md)
- [A login behind the list of watches missed an event](watches/bug-a-login-behind-the-list-missed-an-event.md)
- [A planned move hid a node that came and went](migration/bug-a-move-hid-a-node-that-came-and-went.md)
- [A paused client kept its lock during a batch](sessions/bug-a-paused-client-kept-its-lock-during-a-batch.md)
- [A proxy took the welcome of a client that had given up](sessions/bug-a-proxy-took-an-abandoned-welcome.md)
- [A quota was set on a glimpse of its subtree, which could freeze a loop](capacity/bug-a-quota-was-set-on-a-glimpse-of-its-subtree.md)
- [A client could pass for a node if the two authorities were related](security/bug-a-related-authority-passed-the-guard.md)
- [A listener that was sent on never caught up](watches/bug-a-replay-never-caught-up.md)
- [After a load, a reply passed a list of watches](watches/bug-a-reply-passed-a-list-after-a-load.md)
- [A session outlived the history that its client had seen](recovery/bug-a-session-outlives-lost-history.md)
- [A store that was set back needed an option](recovery/bug-a-set-back-store-needed-an-option.md)
- [A node that had missed the deletes kept an empty store full](capacity/bug-a-stale-node-kept-an-empty-store-full.md)
- [A standby copied a busy primary for ever](recovery/bug-a-standby-copied-a-busy-primary-for-ever.md)
- [A waiter took a lock with the node of a session that it had given up](sessions/bug-a-waiter-took-a-lock-with-its-old-node.md)
- [A watch that was set again got a later change's event](watches/bug-a-watch-set-again-got-a-later-event.md)
- [A write behind an abandoned handshake for a new session landed late](sessions/bug-a-write-behind-a-new-handshake-landed-late.md)
- [A wrong password used up a user's rates](security/bug-a-wrong-password-used-up-a-rate.md)
- [An event came for a watch that was never set](watches/bug-an-event-came-for-a-watch-that-was-never-set.md)
- [An import did not count the nodes](migration/bug-an-import-did-not-count-the-nodes.md)
- [An imported session could be taken by its id](security/bug-an-imported-session-could-be-taken-by-its-id.md)
- [An outage drove Node.js and Go to a paused server](sessions/bug-an-outage-drove-clients-to-a-paused-server.md)
- [An undo left out a job whose name was taken](recovery/bug-an-undo-left-out-a-job-whose-name-was-taken.md)
- [Damage could gather unseen on every copy](store/bug-damage-gathered-on-every-copy.md)
- [Each kind of loss had its own margin of names](recovery/bug-each-loss-had-its-own-margin.md)
- [Eight watchers made a multi too large, and nine did not](watches/bug-eight-watchers-refused-a-multi.md)
- [Limits held up releases, and evicted sessions that could stay](capacity/bug-limits-held-up-releases-and-evicted-old-sessions.md)
- [Dead clients' locks stayed while most calls failed](sessions/bug-locks-stayed-while-most-calls-failed.md)
- [Names repeated, or zxids went back, after a restore](recovery/bug-names-repeated-after-a-second-restore.md)
- [New ACLs kept locks on slow disks, and containers went late](sessions/bug-new-acls-kept-locks-on-slow-disks.md)
- [Node.js waited a timeout for its first reply](clients/bug-node-waited-for-its-first-reply.md)
- [Old copies under all nodes went unnoticed](recovery/bug-old-copies-under-all-nodes-went-unnoticed.md)
- [One slow server kept dead clients' locks](sessions/bug-one-slow-server-kept-locks.md)
- [Resumptions waited behind new sockets, or found no descriptor](sessions/bug-resumptions-waited-behind-new-sockets.md)
- [Sessions were served across a gap in their events](watches/bug-sessions-were-served-across-a-gap.md)
- [Strangers could wipe the audit log, and read hidden names in the metrics](security/bug-strangers-wiped-the-audit-log-and-read-hidden-names.md)
- [The audit log missed expiries](security/bug-the-audit-log-missed-expiries.md)
- [Work under way exhausted a small heap](capacity/bug-work-under-way-exhausted-a-small-heap.md)

### Fixed

- [A backup did not fit a store of the same size](recovery/bug-a-backup-did-not-fit-its-own-store.md)
- [A backup replaced a newer one](recovery/bug-a-backup-replaced-a-newer-one.md)
- [A batch for every commit stopped FoundationDB](store/bug-a-batch-for-every-commit-stopped-foundationdb.md)
- [A close behind a call was dropped](sessions/bug-a-close-behind-a-call-was-dropped.md)
- [A close passed for a receipt of events](watches/bug-a-close-passed-for-a-receipt.md)
- [A container went without its grace](sessions/bug-a-container-went-without-its-grace.md)
- [A dead archiver lost history](recovery/bug-a-dead-archiver-lost-history.md)
- [A dead shard held up bystanders](requests/bug-a-dead-shard-held-up-bystanders.md)
- [A drain dropped a list of watches](watches/bug-a-drain-dropped-a-list-of-watches.md)
- [A drain left a recipe of kazoo deaf](clients/bug-a-drain-left-a-kazoo-recipe-deaf.md)
- [A drain stopped kazoo in its login](clients/bug-a-drain-stopped-kazoo-in-its-login.md)
- [One flipped bit and a force gave an empty tree](store/bug-a-force-served-an-empty-tree.md)
- [`force-rejoin` left transactions half done](store/bug-a-force-tore-transactions.md)
- [A full backlog refused a new lock's parents](recovery/bug-a-full-backlog-refused-a-locks-parents.md)
- [A load left old quotas and bans in force, and dropped a new ban](recovery/bug-a-load-left-old-quotas-and-bans.md)
- [A local proxy opened the console to everybody](security/bug-a-local-proxy-opened-the-console.md)
- [On a lone node's old disk, a client kept a session whose lock was gone](recovery/bug-a-lone-nodes-old-disk-kept-sessions.md)
- [A long ACL passed for a lost event](watches/bug-a-long-acl-passed-for-a-lost-event.md)
- [A count that outlasted its version missed writes](requests/bug-a-long-count-missed-writes.md)
- [One write with a long quota path stopped a server](capacity/bug-a-long-quota-path-stopped-a-server.md)
- [A margin took names past an int](recovery/bug-a-margin-took-names-past-an-int.md)
- [Replacing a node filled the healthy ones](store/bug-a-move-filled-healthy-nodes.md)
- [A neighbour on FoundationDB blocked a promotion, and nothing said so beforehand](recovery/bug-a-neighbour-blocked-a-promotion-unseen.md)
- [A new quota did not count the writes just ahead of it](capacity/bug-a-new-quota-missed-its-own-transaction.md)
- [A store node did not start on a volume of its own](store/bug-a-node-did-not-start-on-a-new-volume.md)
- [A paused import cut over without acknowledged writes](migration/bug-a-paused-import-missed-writes.md)
- [An export or a planned move took a paused server for stopped](migration/bug-a-paused-server-is-taken-for-stopped.md)
- [A place in a queue waited for the embargo](recovery/bug-a-place-in-a-queue-waited-for-the-embargo.md)
- [A planned move doubled a limit on sessions](migration/bug-a-planned-move-doubled-a-limit-on-sessions.md)
- [A promotion deleted an unused container](recovery/bug-a-promotion-deleted-an-unused-container.md)
- [A planned promotion ended every session, and a forced one left places in queues](recovery/bug-a-promotion-ended-every-session.md)
- [A prompt restore gave a held lock to another](recovery/bug-a-prompt-restore-gave-a-held-lock-away.md)
- [A renewal made a new authority, and locked the clients out](security/bug-a-renewal-made-a-new-authority.md)
- [A server kept clients that it could not keep alive](sessions/bug-a-server-kept-clients-that-it-could-not-keep-alive.md)
- [A voter with little memory stopped all writes when it led](store/bug-a-small-voter-stopped-all-writes.md)
- [A stopped server crashed in FoundationDB's client](store/bug-a-stopped-server-crashed-in-foundationdbs-client.md)
- [A stopping leader found nobody good enough to succeed it](store/bug-a-stopping-leader-found-no-successor.md)
- [A stranger's receipt went too soon](watches/bug-a-strangers-receipt-went-too-soon.md)
- [A tail missed markers](store/bug-a-tail-missed-markers.md)
- [A walk of the tree threw at a node that was being deleted](operations/bug-a-walk-meets-half-a-node.md)
- [A claim of unknown outcome left its slice unscanned](sessions/bug-a-won-claim-left-its-slice-unscanned.md)
- [Three seconds of a wrong clock ruined an archive](recovery/bug-a-wrong-clock-ruined-the-archive.md)
- [An early answer to a resumption promised too little](sessions/bug-an-early-answer-promised-too-little.md)
- [A write of a session that a loss had ended committed afterwards](recovery/bug-an-ended-sessions-write-committed-after-a-loss.md)
- [An export gave a lock two holders](migration/bug-an-export-gave-a-lock-two-holders.md)
- [An import deleted the TTL nodes of ZooKeeper 3.5.3](migration/bug-an-import-deleted-old-ttl-nodes.md)
- [An import followed a log that ZooKeeper had abandoned](migration/bug-an-import-followed-an-abandoned-log.md)
- [An incomplete import refused a zeroed log](migration/bug-an-incomplete-import-refused-a-zeroed-log.md)
- [An undo gave lost numbers again](recovery/bug-an-undo-gave-lost-numbers-again.md)
- [A client's data passed for a record of the order log](store/bug-client-data-passed-for-an-order-record.md)
- [Clocks that were set together spoiled the archive](recovery/bug-clocks-that-were-set-together-spoiled-the-archive.md)
- [Concurrent writers passed a hard quota, and racing sets were miscounted](capacity/bug-concurrent-writers-passed-a-hard-quota.md)
- [`config` passed two values as one](operations/bug-config-passed-two-values-as-one.md)
- [`force-rejoin` gave up a node that was only paused](store/bug-force-rejoin-gave-up-a-paused-node.md)
- [`force-rejoin` set zxids and names back, and nobody noticed](recovery/bug-force-rejoin-set-zxids-back.md)
- [A forced promotion went ahead while changes still arrived](recovery/bug-forced-promotion-beside-a-live-primary.md)
- [Idle connections made probes fail](operations/bug-idle-connections-failed-the-probes.md)
- [Large writes passed FoundationDB's throttle, and dead clients' locks stayed](store/bug-large-writes-passed-foundationdbs-throttle.md)
- [Listeners stretched a planned promotion](recovery/bug-listeners-stretched-a-promotion.md)
- [Lost certificates stopped a promotion](recovery/bug-lost-certificates-stopped-a-promotion.md)
- [Versions of lost history were given out again](recovery/bug-lost-versions-came-again.md)
- [Node.js was answered out of turn](clients/bug-node-was-answered-out-of-turn.md)
- [A Node.js lock holder was cut off in the middle of a frame](clients/bug-node-was-cut-off-in-mid-frame.md)
- [One multi exhausted a server's heap, and any exception stopped it](capacity/bug-one-multi-exhausted-the-heap.md)
- [A promotion stopped the primary, and then could not finish](recovery/bug-promotion-leaves-no-cluster-serving.md)
- [A promotion gave out names and zxids that had been given before](recovery/bug-promotion-sets-names-back.md)
- [A promotion went wrong next to a force, or to another promotion](recovery/bug-promotions-beside-a-force.md)
- [The standby and the archive did not notice a fork of history](recovery/bug-readers-miss-a-fork.md)
- [A server was ready beside a dead shard](operations/bug-ready-beside-a-dead-shard.md)
- [Sessions aged in a paused load](recovery/bug-sessions-aged-in-a-paused-load.md)
- [Sets filled FoundationDB for good](store/bug-sets-filled-foundationdb.md)
- [Slow syncs filled the order log, and all service stopped](store/bug-slow-syncs-filled-the-order-log.md)
- [A standby filled up in plain use, or was blocked by a stray key](recovery/bug-standby-fills-up-or-is-blocked.md)
- [A standby that was interrupted skipped acknowledged writes](recovery/bug-standby-skips-writes.md)
- [Status advised a restore when it merely could not ask](recovery/bug-status-advised-a-restore-of-a-sound-store.md)
- [Telegraf dropped all of mntr](operations/bug-telegraf-dropped-all-of-mntr.md)
- [The archive trusted a clock that it shared with a server](recovery/bug-the-archive-trusted-a-shared-clock.md)
- [The console said what it did not know](operations/bug-the-console-said-what-it-did-not-know.md)
- [The store counted on a node whose disk hung](store/bug-the-store-counted-on-a-hung-disk.md)
- [Time passed for a receipt of events](watches/bug-time-passed-for-a-receipt.md)
- [The guides could neither empty a full store nor go back to 0.3](operations/bug-two-ways-out-did-not-work.md)
- [An undo confused the nodes of one path, and had containers deleted](recovery/bug-undo-confuses-the-nodes-of-a-path.md)
- [Whole lists of watches were doubted](watches/bug-whole-lists-were-doubted.md)
