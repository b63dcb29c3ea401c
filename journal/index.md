# Index of the journal

<!-- A test writes this page: bin/test -pl app/cli -am -Dtest=JournalIndexTest -Dreference.rewrite -->

Each folder's entries are listed oldest first. An entry is current unless its line says otherwise.
If you are new here, begin with [the twenty to read first](read-first.md).

| Area | What it covers | Decisions | Bugs |
|---|---|---|---|
| architecture | The goals, the store contract, the keys and the modules | [12](#decisions-architecture) |  |
| store | Raft, replication, disks and FoundationDB | [33](#decisions-store) | [67](#bugs-store) |
| requests | The read and write paths, contention and their speed | [38](#decisions-requests) | [18](#bugs-requests) |
| sessions | Handshakes, heartbeats, expiry, ephemerals and locks | [28](#decisions-sessions) | [66](#bugs-sessions) |
| watches | Subscriptions, events and catching up after a reconnect | [26](#decisions-watches) | [62](#bugs-watches) |
| clients | The wire protocol and the client libraries | [7](#decisions-clients) | [29](#bugs-clients) |
| capacity | Overload, memory, quotas and a full store | [17](#decisions-capacity) | [44](#bugs-capacity) |
| security | ACLs, authentication, TLS and the audit log | [8](#decisions-security) | [13](#bugs-security) |
| recovery | Backup, restore, the archive and the standby | [17](#decisions-recovery) | [63](#bugs-recovery) |
| migration | Import, export and planned moves | [7](#decisions-migration) | [29](#bugs-migration) |
| operations | Installing, upgrading, monitoring and the commands | [27](#decisions-operations) | [41](#bugs-operations) |
| testing | The simulator, the checkers and the benchmark | [29](#decisions-testing) | [10](#bugs-testing) |

The [measurements](#measurements) and the [experiments](#experiments) are not divided by area.

## Decisions: architecture

- 2027-01-04 [The key layout](decisions/architecture/key-layout.md)
- 2027-01-04 [The store contract](decisions/architecture/store-contract.md)
- 2027-01-05 [Five additions to the store contract, without a branch in the layer](decisions/architecture/richer-contract.md)
- 2027-01-05 [One layout, and the field's words](decisions/architecture/names-and-layout.md)
- 2027-01-05 [Prior art: ZooKeeper's protocol as a layer over a transactional store](decisions/architecture/prior-art.md)
- 2027-01-05 [The goals, and what we were given](decisions/architecture/goals.md)
- 2027-01-05 [The starting design, and where we left it](decisions/architecture/starting-design.md) · replaced in part, as the last table shows
- 2027-01-05 [Types in place of nulls, held by the compiler](decisions/architecture/nulls.md)
- 2027-01-09 [Four modules in place of one](decisions/architecture/four-modules.md)
- 2027-01-09 [HTTP on Netty's codec](decisions/architecture/http-on-nettys-codec.md)
- 2027-01-10 [Serving, apart from arriving and leaving](decisions/architecture/serving-apart-from-arriving-and-leaving.md)
- 2027-01-10 [Small transactions and periodic jobs](decisions/architecture/small-transactions-and-periodic-jobs.md)

## Decisions: store

- 2027-01-04 [Coming back with an old or empty disk](decisions/store/rejoin.md) · current, but it is now [part of our own Raft](decisions/store/consensus.md), and [a clean stop](decisions/store/layout.md) or [a crash without a reboot](decisions/store/a-crash-is-a-pause.md) can be proved
- 2027-01-04 [Fewer round trips in the Raft logs](decisions/store/pipelined-lanes.md) · replaced by [the order log](decisions/store/order-log.md)
- 2027-01-04 [Packing FoundationDB's versionstamps into zxids](decisions/store/zxids-on-foundationdb.md) · current, but for imports, which [no longer move a shared cluster's version](decisions/recovery/restoring-beside-a-neighbour.md), and a bound that is [raised under running servers](bugs/store/bug-a-raised-knob-stopped-every-server.md)
- 2027-01-04 [The Raft library](decisions/store/raft-library.md) · replaced by [a Raft of our own](decisions/store/consensus.md)
- 2027-01-04 [The built-in store: log first, decide after](decisions/store/store-design.md) · replaced by [the order log](decisions/store/order-log.md)
- 2027-01-04 [The same layer on FoundationDB](decisions/store/foundationdb.md)
- 2027-01-04 [The store's wake-ups, pages and files](decisions/store/store-wake-ups.md) · replaced in part by [the order log](decisions/store/order-log.md), which uses its log files again, and by [one thread for a round](decisions/store/one-thread-for-a-round.md)
- 2027-01-04 [What held the store back on one machine](decisions/store/store-bottlenecks.md) · replaced in part by [the order log](decisions/store/order-log.md), which kept the data structures
- 2027-01-05 [Replicas log the bytes, and one thin log orders them](decisions/store/order-log.md)
- 2027-01-05 [The layout is an entry of the order log](decisions/store/layout.md)
- 2027-01-05 [The order log has its own Raft](decisions/store/consensus.md)
- 2027-01-08 [A cheaper store](decisions/store/a-cheaper-store.md)
- 2027-01-08 [A crash on a machine that stays up is only a pause](decisions/store/a-crash-is-a-pause.md)
- 2027-01-08 [One sync for a commit, while the store is quiet](decisions/store/one-sync-for-a-commit.md)
- 2027-01-08 [One thread for a round](decisions/store/one-thread-for-a-round.md)
- 2027-01-08 [Pages outside the heap](decisions/store/pages-outside-the-heap.md)
- 2027-01-08 [Rounds are paced by the load, and the resolver's table fits a cache](decisions/store/rounds-by-the-load.md)
- 2027-01-08 [The number of copies can change](decisions/store/changing-the-copies.md)
- 2027-01-08 [The resolver chains its writes in a ring](decisions/store/a-ring-of-writes.md)
- 2027-01-08 [The return of a store node](decisions/store/the-return-of-a-store-node.md)
- 2027-01-10 [A budget of bundles](decisions/store/a-budget-of-bundles.md)
- 2027-01-10 [A rack's reads on FoundationDB](decisions/store/a-racks-reads-on-foundationdb.md)
- 2027-01-10 [Five voters with three copies](decisions/store/five-voters-with-three-copies.md)
- 2027-01-10 [One slow survivor stops nothing](decisions/store/one-slow-survivor.md)
- 2027-01-10 [One sync for a commit, at every rate](decisions/store/one-sync-at-every-rate.md)
- 2027-01-10 [Reading the log once, and more threads for a replay](decisions/store/reading-the-log-once.md) · replaced by [replaying on every core](decisions/store/replaying-on-every-core.md)
- 2027-01-10 [Replaying on every core, while the log is checked](decisions/store/replaying-on-every-core.md)
- 2027-01-10 [The best-placed leader](decisions/store/the-best-placed-leader.md)
- 2027-01-10 [The leader's own costs at a million writes a second](decisions/store/the-leaders-own-costs.md)
- 2027-01-10 [The leader's threads](decisions/store/the-leaders-threads.md)
- 2027-01-10 [What no disk can tell](decisions/store/what-no-disk-can-tell.md)
- 2027-01-10 [What the disk is asked for under the main job](decisions/store/what-the-disk-is-asked-for.md)
- 2027-01-10 [Writing less, and returning sooner](decisions/store/writing-less-and-returning-sooner.md)

## Decisions: requests

- 2027-01-04 [Cache misses: the store, the generator and the collector](decisions/requests/cold-memory.md)
- 2027-01-04 [Deep pipelines](decisions/requests/deep-pipelines.md) · current, but [batches are cut earlier](decisions/requests/a-session-that-is-behind.md)
- 2027-01-04 [Exactly once, by receipts](decisions/requests/exactly-once.md) · current, but [brief receipts are gone](decisions/requests/write-path.md), and [first attempts share one](decisions/requests/one-receipt-for-a-transaction.md)
- 2027-01-04 [Fewer round trips for a write](decisions/requests/reading-ahead.md) · replaced by [two trips for a write](decisions/requests/two-trips.md)
- 2027-01-04 [Forward every write, or only contended ones?](decisions/requests/forwarding.md) · current, and a slow owner now [withdraws](decisions/requests/a-slow-owner-withdraws.md)
- 2027-01-04 [Hot keys: sets that do not conflict](decisions/requests/hot-keys.md) · current, but the store now [counts a set's rivals](decisions/requests/two-trips.md)
- 2027-01-04 [On separate machines: packets, bytes and the slowest machine](decisions/requests/packets.md)
- 2027-01-04 [The sequential storm](decisions/requests/sequential-storm.md) · current, but names are [checked in one way](decisions/requests/write-path.md), [groups overlap](decisions/requests/overlapping-requests.md), and [a mark takes two conflicts](decisions/requests/a-plain-first-attempt.md)
- 2027-01-04 [Waking an event loop less often](decisions/requests/a-servers-beat.md)
- 2027-01-05 [A session's requests overlap](decisions/requests/overlapping-requests.md)
- 2027-01-05 [One write path, in five stages](decisions/requests/write-path.md)
- 2027-01-05 [Two trips for a write, and one for a read](decisions/requests/two-trips.md)
- 2027-01-08 [A flat connection](decisions/requests/a-flat-connection.md)
- 2027-01-08 [A longer beat, for crowds only](decisions/requests/a-longer-beat.md)
- 2027-01-08 [A path is looked up once](decisions/requests/a-path-is-looked-up-once.md)
- 2027-01-08 [A turn's reads are one batch, and each is executed once](decisions/requests/reads-in-one-batch.md)
- 2027-01-08 [A write's first attempt is plain](decisions/requests/a-plain-first-attempt.md) · current, but [a lock's delete](decisions/requests/one-read-for-a-turn.md) and [a storm's groups](decisions/requests/keeping-an-owner-busy.md) have changed
- 2027-01-08 [An ACL is judged in its stored bytes](decisions/requests/judging-an-acl-in-place.md)
- 2027-01-08 [Huge pages for the heap](decisions/requests/huge-pages-for-the-heap.md)
- 2027-01-08 [Keeping a storm's owner busy](decisions/requests/keeping-an-owner-busy.md)
- 2027-01-08 [One read for a turn](decisions/requests/one-read-for-a-turn.md)
- 2027-01-08 [One receipt for a transaction](decisions/requests/one-receipt-for-a-transaction.md)
- 2027-01-08 [The first cuts in the request path](decisions/requests/first-cuts-in-the-request-path.md)
- 2027-01-08 [Warming up a cold JVM](decisions/requests/warming-up.md)
- 2027-01-10 [A crowd's sends give way](decisions/requests/sends-give-way.md)
- 2027-01-10 [A few clients that wait](decisions/requests/a-few-clients-that-wait.md)
- 2027-01-10 [A server waits for memory, and for TCP](decisions/requests/waiting-for-memory.md)
- 2027-01-10 [A session that is behind](decisions/requests/a-session-that-is-behind.md)
- 2027-01-10 [A slow owner withdraws](decisions/requests/a-slow-owner-withdraws.md) · current, with [two corrections](bugs/requests/bug-slow-owners-came-and-went.md)
- 2027-01-10 [Cores of their own for the relays](decisions/requests/cores-for-relays.md) · current, but a process now [returns to its share sooner](decisions/requests/keeping-to-the-dealt-cores.md)
- 2027-01-10 [Counting descendants](decisions/requests/counting-descendants.md)
- 2027-01-10 [Encoding in place, and what a transaction as bytes could save](decisions/requests/encoding-in-place.md)
- 2027-01-10 [Keeping to the dealt cores, and a gentler pace for herds](decisions/requests/keeping-to-the-dealt-cores.md) · current, but a process now [returns after 4 s](decisions/requests/one-share-for-all-servers.md)
- 2027-01-10 [One share of the cores for all servers](decisions/requests/one-share-for-all-servers.md)
- 2027-01-10 [Polling before a sleep](decisions/requests/polling-before-a-sleep.md)
- 2027-01-10 [Sockets that wait for input are triggered by edge](decisions/requests/clients-sockets-by-edge.md)
- 2027-01-10 [The ledger of a write, and what could be struck from it](decisions/requests/the-ledger-of-a-write.md)
- 2027-01-10 [What TLS and large values still cost](decisions/requests/tls-and-large-values.md)

## Decisions: sessions

- 2027-01-04 [A heartbeat for each session, or one for many?](decisions/sessions/heartbeats.md)
- 2027-01-04 [Containers and TTL nodes](decisions/sessions/containers-and-ttl.md)
- 2027-01-04 [Losing a rack](decisions/sessions/rack-loss.md)
- 2027-01-04 [Time and expiry](decisions/sessions/time-and-expiry.md) · current, with its clock amended by [the expiry clock](decisions/sessions/expiry-clock.md)
- 2027-01-05 [Cleanup reads within a budget](decisions/sessions/cleanup-budget.md)
- 2027-01-05 [Locks go first](decisions/sessions/locks-go-first.md)
- 2027-01-05 [Shedding sessions](decisions/sessions/shedding.md) · current, but off by default since [Moving sessions on command](decisions/sessions/moving-sessions-on-command.md)
- 2027-01-05 [Stale frames and abandoned handshakes](decisions/sessions/stale-frames.md)
- 2027-01-05 [The expiry clock on a store that is slow or partly out](decisions/sessions/expiry-clock.md)
- 2027-01-08 [A lease ends in versions too](decisions/sessions/a-lease-in-versions.md)
- 2027-01-08 [A lease is a few numbers](decisions/sessions/a-lease-of-numbers.md)
- 2027-01-08 [A lock is taken away by giving its session to nobody](decisions/sessions/taking-a-lock-away.md)
- 2027-01-08 [A rack goes at an even pace](decisions/sessions/a-rack-at-an-even-pace.md)
- 2027-01-08 [A resumption in two syncs](decisions/sessions/a-resumption-in-two-syncs.md)
- 2027-01-08 [A served call is a heartbeat, and there is no padding](decisions/sessions/a-served-call-is-a-heartbeat.md) · replaced by [A paused client kept its lock during a batch](bugs/sessions/bug-a-paused-client-kept-its-lock-during-a-batch.md)
- 2027-01-08 [An early answer to a resumption](decisions/sessions/an-early-answer-to-a-resumption.md) · current, but its promise of 2T/3 was replaced by [An early answer to a resumption promised too little](bugs/sessions/bug-an-early-answer-promised-too-little.md)
- 2027-01-08 [Deadlines hold within a capacity](decisions/sessions/deadlines-within-a-capacity.md)
- 2027-01-08 [Fewer scans of the heartbeats](decisions/sessions/fewer-scans-of-the-heartbeats.md)
- 2027-01-08 [Long TTLs by monotonic time](decisions/sessions/long-ttls-by-monotonic-time.md)
- 2027-01-08 [Moving sessions on command](decisions/sessions/moving-sessions-on-command.md)
- 2027-01-08 [One kind of hold, earliest due first](decisions/sessions/one-kind-of-hold.md)
- 2027-01-08 [Settled by the reconnect](decisions/sessions/settled-by-the-reconnect.md)
- 2027-01-09 [An evicted holder is only suspended before its lock passes on](decisions/sessions/an-evicted-holder-is-only-suspended.md)
- 2027-01-09 [What no server can tell of sessions](decisions/sessions/what-no-server-can-tell-of-sessions.md)
- 2027-01-10 [A connection's state machine](decisions/sessions/a-connections-state-machine.md)
- 2027-01-10 [A lull tells a silent owner's library, and its xids do not](decisions/sessions/a-lull-tells-clients-apart.md)
- 2027-01-10 [A new session's first write is answered at once](decisions/sessions/a-first-write-is-answered-at-once.md)
- 2027-01-10 [Two kinds of expiry had no slack](decisions/sessions/slack-for-two-expiries.md)

## Decisions: watches

- 2027-01-04 [Catching up a page at a time](decisions/watches/catching-up.md) · current, with [shorter ways for many watches](decisions/watches/many-watches.md)
- 2027-01-04 [One change feed for each event loop](decisions/watches/feeds.md) · current, but a feed now belongs to a server, and [is pushed](decisions/requests/two-trips.md)
- 2027-01-04 [Persistent and recursive watches](decisions/watches/standing-watches.md)
- 2027-01-04 [The herd](decisions/watches/herd.md)
- 2027-01-04 [Watches: durable subscriptions, and one-shot only in memory](decisions/watches/watches.md)
- 2027-01-04 [When is a watch crowded?](decisions/watches/crowd-bound.md)
- 2027-01-05 [A ping's answer waits for older events](decisions/watches/pings-and-events.md) · current, and that answer now [also waits for its turn](decisions/clients/answers-in-the-order-of-asking.md)
- 2027-01-05 [Catching up 10,000 watches](decisions/watches/many-watches.md) · replaced in part by [Polling the log while watches are redirected](decisions/watches/polling-while-redirecting.md)
- 2027-01-08 [A close needs a prompt return](decisions/watches/a-close-needs-a-prompt-return.md) · replaced by [A close passed for a receipt of events](bugs/watches/bug-a-close-passed-for-a-receipt.md)
- 2027-01-08 [A close needs the client's word](decisions/watches/a-close-needs-the-clients-word.md) · replaced by [A close passed for a receipt of events](bugs/watches/bug-a-close-passed-for-a-receipt.md)
- 2027-01-08 [A herd of wide listings, and where a herd's time goes](decisions/watches/a-herd-of-wide-listings.md)
- 2027-01-08 [A long list of watches in eleven trips](decisions/watches/a-long-list-in-eleven-trips.md)
- 2027-01-08 [One horizon for the events that are kept](decisions/watches/one-horizon-for-events.md) · replaced in part by [Time passed for a receipt of events](bugs/watches/bug-time-passed-for-a-receipt.md)
- 2027-01-08 [Polling the log while watches are redirected](decisions/watches/polling-while-redirecting.md) · replaced in part by [A long list of watches in eleven trips](decisions/watches/a-long-list-in-eleven-trips.md)
- 2027-01-08 [Watches off the common path](decisions/watches/watches-off-the-common-path.md)
- 2027-01-08 [What a list of watches cannot show](decisions/watches/what-a-list-of-watches-cannot-show.md) · replaced in part by [A guess ended a list of watches](bugs/watches/bug-a-guess-ended-a-list-of-watches.md) and [A guess dropped a list of watches](bugs/watches/bug-a-guess-dropped-a-list-of-watches.md)
- 2027-01-08 [What the socket shows of events that have arrived](decisions/watches/events-that-have-arrived.md) · replaced by [A close passed for a receipt of events](bugs/watches/bug-a-close-passed-for-a-receipt.md)
- 2027-01-08 [Where a list of watches ends](decisions/watches/where-a-list-of-watches-ends.md) · replaced in part by [A guess ended a list of watches](bugs/watches/bug-a-guess-ended-a-list-of-watches.md)
- 2027-01-09 [A hidden deletion shows nothing at a reconnect](decisions/watches/a-hidden-deletion-shows-nothing.md)
- 2027-01-09 [What no server can tell of events](decisions/watches/what-no-server-can-tell-of-events.md)
- 2027-01-10 [An event need not wait for a ping, unless its client owns an ephemeral](decisions/watches/an-event-need-not-wait-for-a-ping.md)
- 2027-01-10 [Five open faults of events and imports, and what their fixes cost](decisions/watches/five-attempts-at-open-faults.md)
- 2027-01-10 [Pacing herds on a crowded loop](decisions/watches/pacing-herds.md) · current, but the line now [moves by 12 watchers](decisions/requests/keeping-to-the-dealt-cores.md)
- 2027-01-10 [Resuming watches as a state machine](decisions/watches/resuming-as-a-state-machine.md)
- 2027-01-10 [Subscribers beside their node](decisions/watches/subscribers-beside-their-node.md)
- 2027-01-10 [What an event writes](decisions/watches/what-an-event-writes.md)

## Decisions: clients

- 2027-01-05 [A request limit that can be raised, without making ordinary writes pay](decisions/clients/request-limit.md)
- 2027-01-08 [A saved password gets no exception](decisions/clients/no-exception-for-saved-passwords.md)
- 2027-01-08 [No room is a system error](decisions/clients/no-room-is-a-system-error.md)
- 2027-01-08 [Pings and calls are answered in the order of asking](decisions/clients/answers-in-the-order-of-asking.md)
- 2027-01-10 [ClickHouse Keeper's requests](decisions/clients/clickhouse-keepers-requests.md)
- 2027-01-10 [Clients find the servers](decisions/clients/clients-find-the-servers.md)
- 2027-01-10 [Listing with a cursor](decisions/clients/listing-with-a-cursor.md)

## Decisions: capacity

- 2027-01-04 [A dead client's backlog](decisions/capacity/a-dead-clients-backlog.md) · current, for clients that [have pinged behind a call](decisions/sessions/a-served-call-is-a-heartbeat.md)
- 2027-01-04 [Keeping the peak rate under overload](decisions/capacity/overload.md) · replaced by [account-once.md](decisions/capacity/account-once.md)
- 2027-01-05 [A full store refuses only what grows](decisions/capacity/a-full-store.md)
- 2027-01-05 [A limit for a lost rack that throttled the main job](decisions/capacity/listing-limit.md)
- 2027-01-05 [Greedy clients: one budget for memory, and a loop apart for large requests](decisions/capacity/greedy-clients.md) · replaced by [account-once.md](decisions/capacity/account-once.md)
- 2027-01-05 [Quotas that no writer conflicts on, corrected by a recount](decisions/capacity/quotas.md) · replaced by [Concurrent writers passed a hard quota](bugs/capacity/bug-concurrent-writers-passed-a-hard-quota.md)
- 2027-01-05 [Scans with a limit in bytes](decisions/capacity/byte-limits.md)
- 2027-01-05 [Watches that multiply](decisions/capacity/watches-that-multiply.md)
- 2027-01-08 [A full store keeps a reserve, and refuses first the subtree that grew](decisions/capacity/a-full-store-still-coordinates.md)
- 2027-01-08 [A server that is needed because the others are full](decisions/capacity/a-needed-server.md)
- 2027-01-08 [Account once: one account for a connection, and one scheduler for a loop](decisions/capacity/account-once.md) · replaced in part by [Failures at the peak](measurements/failures-at-the-peak.md)
- 2027-01-08 [Limits are paid for before a step begins, from shares that follow use](decisions/capacity/limits-for-tenants.md)
- 2027-01-08 [Quotas are counted before a store opens](decisions/capacity/quotas-before-the-opening.md)
- 2027-01-09 [A lead of quotas, and a server's own zone](decisions/capacity/leads-and-unfinished-attempts.md)
- 2027-01-10 [A window for dear reads](decisions/capacity/a-window-for-dear-reads.md)
- 2027-01-10 [Admission over a slow store](decisions/capacity/admission-over-a-slow-store.md)
- 2027-01-10 [The order of a loop's work](decisions/capacity/the-order-of-a-loops-work.md)

## Decisions: security

- 2027-01-04 [Access control](decisions/security/access-control.md)
- 2027-01-04 [TLS, and what it costs](decisions/security/tls.md)
- 2027-01-05 [Kerberos: checked on threads of its own, against the keytab alone](decisions/security/kerberos.md)
- 2027-01-05 [Reloading certificates without risking a node](decisions/security/reloading-certificates.md)
- 2027-01-05 [The audit log is written where the client is, and admits what it does not know](decisions/security/audit-log.md)
- 2027-01-08 [No client before the rules](decisions/security/no-client-before-the-rules.md)
- 2027-01-08 [The id of an imported session is its key](decisions/security/session-ids-are-keys.md)
- 2027-01-10 [A required login](decisions/security/a-required-login.md)

## Decisions: recovery

- 2027-01-04 [A backup of one version, when no version lasts](decisions/recovery/backup.md)
- 2027-01-05 [Restoring beside a live tree on FoundationDB](decisions/recovery/restoring-beside-a-neighbour.md)
- 2027-01-08 [A standby](decisions/recovery/a-standby.md) · replaced in part by [a standby that skipped writes](bugs/recovery/bug-standby-skips-writes.md) and [a promotion that could not finish](bugs/recovery/bug-promotion-leaves-no-cluster-serving.md)
- 2027-01-08 [A stream of changes](decisions/recovery/a-stream-of-changes.md)
- 2027-01-08 [A tree has a name](decisions/recovery/a-tree-has-a-name.md) · replaced in part by [Names repeated, or zxids went back, after a restore](bugs/recovery/bug-names-repeated-after-a-second-restore.md)
- 2027-01-08 [Changes written ahead](decisions/recovery/changes-written-ahead.md)
- 2027-01-08 [Keeping up with the stream](decisions/recovery/keeping-up.md)
- 2027-01-08 [One ceiling for all restores](decisions/recovery/one-ceiling-for-all-restores.md)
- 2027-01-08 [Restoring above what was lost](decisions/recovery/restoring-above-what-was-lost.md) · replaced in part by [A backup did not fit a store of the same size](bugs/recovery/bug-a-backup-did-not-fit-its-own-store.md)
- 2027-01-08 [Undoing a mistake](decisions/recovery/undoing-a-mistake.md)
- 2027-01-09 [What no import or archive can know](decisions/recovery/what-no-import-or-archive-can-know.md)
- 2027-01-10 [A copy leads its original](decisions/recovery/a-copy-leads-its-original.md)
- 2027-01-10 [A standby overlaps its commits](decisions/recovery/a-standby-overlaps-its-commits.md)
- 2027-01-10 [A standby waited for its own loop](decisions/recovery/a-standby-waited-for-its-own-loop.md)
- 2027-01-10 [Backups in S3](decisions/recovery/backups-in-s3.md)
- 2027-01-10 [Every cold start may be a rollback](decisions/recovery/every-cold-start-may-be-a-rollback.md)
- 2027-01-10 [One cutover for restores, moves, imports and promotions](decisions/recovery/one-cutover.md)

## Decisions: migration

- 2027-01-04 [Import and restore](decisions/migration/import.md)
- 2027-01-05 [Exporting to ZooKeeper](decisions/migration/export.md)
- 2027-01-05 [Following ZooKeeper's log](decisions/migration/following-zookeeper.md)
- 2027-01-05 [No session before the import](decisions/migration/awaiting-an-import.md)
- 2027-01-08 [A rehearsal must say that it is one](decisions/migration/rehearsals-say-so.md) · replaced in part by [An export or a planned move took a paused server for stopped](bugs/migration/bug-a-paused-server-is-taken-for-stopped.md)
- 2027-01-09 [An import cuts over only on evidence](decisions/migration/cutting-over-on-evidence.md)
- 2027-01-10 [A move copies the watch rows, and no load expires a live client](decisions/migration/a-move-copies-the-watch-rows.md)

## Decisions: operations

- 2027-01-04 [A cluster on one machine: finding its nodes, and cutting one off](decisions/operations/local-cluster.md)
- 2027-01-04 [Monitoring that costs a write nothing](decisions/operations/monitoring.md) · current, but its count of nodes is replaced by [an exact one](decisions/operations/counting-nodes.md)
- 2027-01-04 [Stopping a node](decisions/operations/stopping-a-node.md)
- 2027-01-04 [The launcher: when it builds, and how much heap a node takes](decisions/operations/launcher.md)
- 2027-01-05 [A tarball with its own Java, and no test code on a node](decisions/operations/release.md)
- 2027-01-05 [Alerts, a dashboard and a reference that cannot go stale](decisions/operations/alerts-and-reference.md)
- 2027-01-05 [An exact count of nodes, for one atomic add](decisions/operations/counting-nodes.md)
- 2027-01-05 [Finding a lock's holder: read the store, then ask the servers](decisions/operations/console.md)
- 2027-01-05 [Pinning the stored bytes, and marking a store with their version](decisions/operations/stored-format.md) · current, except that [upgrading](decisions/operations/upgrading.md) moved the mark and made an upgrade in place possible
- 2027-01-05 [Resizing, as an operator sees it](decisions/operations/resizing-for-operators.md)
- 2027-01-05 [Upgrading one node at a time](decisions/operations/upgrading.md)
- 2027-01-08 [Counting load only while somebody looks, and sizes by a walk](decisions/operations/top-and-du.md)
- 2027-01-08 [Files as people type them, and settings that do nothing](decisions/operations/files-as-people-type-them.md)
- 2027-01-08 [Raising a tree of 0.2 when it is opened](decisions/operations/raising-an-old-tree.md) · replaced by [the migration of a stopped cluster](decisions/operations/migrating-a-stopped-cluster.md)
- 2027-01-08 [Releasing 0.4: old clusters, old data and a newcomer's way](decisions/operations/releasing-0.4.md)
- 2027-01-08 [Reloading settings at SIGHUP](decisions/operations/reloading-settings.md)
- 2027-01-08 [Saying what is missing](decisions/operations/missing-servers.md)
- 2027-01-09 [Migrating a stopped cluster, and writing no old format](decisions/operations/migrating-a-stopped-cluster.md)
- 2027-01-10 [A chart without a controller](decisions/operations/a-chart-without-a-controller.md)
- 2027-01-10 [A copy has its counter from the start](decisions/operations/a-copy-has-its-counter-from-the-start.md)
- 2027-01-10 [A day in the console: one server records, and all keep a copy](decisions/operations/a-day-in-the-console.md)
- 2027-01-10 [A manual by task](decisions/operations/a-manual-by-task.md)
- 2027-01-10 [A node's heap is sized in Java, and the unit shows the notes of restores](decisions/operations/sizing-the-heap-in-java.md)
- 2027-01-10 [Commands for large trees](decisions/operations/commands-for-large-trees.md)
- 2027-01-10 [One process for both roles](decisions/operations/one-process-for-both-roles.md)
- 2027-01-10 [Rolling a cluster](decisions/operations/rolling-a-cluster.md)
- 2027-01-10 [Why was it slow? Mark the stages, and ask the store afterwards](decisions/operations/why-was-it-slow.md)

## Decisions: testing

- 2027-01-04 [Checking the store](decisions/testing/checking-the-store.md)
- 2027-01-04 [Comparing with a real ZooKeeper](decisions/testing/comparing-with-zookeeper.md)
- 2027-01-04 [Measuring overload, greed and memory](decisions/testing/measuring-overload-and-memory.md)
- 2027-01-04 [Stock clients, and other people's tests](decisions/testing/other-peoples-tests.md)
- 2027-01-04 [The main job, and how it is measured](decisions/testing/main-job-and-target.md)
- 2027-01-04 [The simulator, planted defects and fuzzing](decisions/testing/simulator.md)
- 2027-01-05 [Each trap of the store's design, and what would notice it](decisions/testing/store-traps.md)
- 2027-01-05 [Kafka and SolrCloud run every night, from their own jars](decisions/testing/applications.md)
- 2027-01-05 [One client for the test tools](decisions/testing/one-test-client.md)
- 2027-01-05 [The promises that we check](decisions/testing/promises.md)
- 2027-01-08 [A cheaper load generator](decisions/testing/a-cheaper-generator.md)
- 2027-01-08 [A gate that answers in minutes](decisions/testing/a-gate-in-minutes.md)
- 2027-01-08 [A second reading of the changed tests](decisions/testing/a-second-reading-of-the-changed-tests.md)
- 2027-01-08 [Counting what a request costs](decisions/testing/counting-costs.md)
- 2027-01-08 [Finding the rate that holds](decisions/testing/finding-the-rate.md)
- 2027-01-08 [Planted defects that outlast a rewrite](decisions/testing/defects-that-outlast-a-rewrite.md)
- 2027-01-08 [Seeds without marks](decisions/testing/seeds-without-marks.md)
- 2027-01-09 [A second reading of the tests of 0.5](decisions/testing/a-second-reading-of-the-tests-of-0.5.md)
- 2027-01-09 [A third reading of the tests of 0.5](decisions/testing/a-third-reading-of-the-tests-of-0.5.md)
- 2027-01-09 [Checkers with fewer excuses](decisions/testing/checkers-with-fewer-excuses.md)
- 2027-01-09 [Tests that demanded the fault](decisions/testing/tests-that-demanded-the-fault.md)
- 2027-01-09 [What the checks still excuse](decisions/testing/what-the-checks-still-excuse.md)
- 2027-01-10 [A budget for excuses, and runs with limits and slow listeners](decisions/testing/a-budget-for-excuses.md)
- 2027-01-10 [A generator that misses the cache less](decisions/testing/a-generator-that-misses-less.md)
- 2027-01-10 [A generator with fewer copies](decisions/testing/a-generator-with-fewer-copies.md)
- 2027-01-10 [A quiet host, and a floor](decisions/testing/a-quiet-host-and-a-floor.md)
- 2027-01-10 [A share of the cores for each test](decisions/testing/a-share-of-the-cores-for-each-test.md)
- 2027-01-10 [Every operation beside ZooKeeper](decisions/testing/the-survey.md)
- 2027-01-10 [The tests that changed for speed](decisions/testing/the-tests-that-changed-for-speed.md)

## Bugs

- 2027-01-04 [The bugs, and what found each](bugs/bugs.md) · current, and added to as bugs are found
- 2027-01-09 [The bugs of 0.4, and where each stands](bugs/the-bugs-of-0.4.md) · current, and added to as bugs are found
- 2027-01-10 [Bugs that stay open in 0.6, and why](bugs/what-stays-open-in-0.6.md)

## Bugs: store

- 2027-01-05 [A candidate whose disk hung blocked every election](bugs/store/bug-hung-candidate-blocks-elections.md)
- 2027-01-05 [A client's data could pass for a record of the log](bugs/store/bug-client-data-could-pass-for-a-record.md) · current, and [extended to the order log](bugs/store/bug-client-data-passed-for-an-order-record.md)
- 2027-01-05 [A forced replica skipped writes that a paused peer had](bugs/store/bug-forced-replica-skipped-writes.md) · current, but [one rule](bugs/store/bug-force-rejoin-gave-up-a-paused-node.md) now says who is given up
- 2027-01-05 [A founder that was restored from an old image served alone](bugs/store/bug-a-restored-founder-served-alone.md)
- 2027-01-05 [A full FoundationDB stopped for good](bugs/store/bug-a-full-foundationdb-stopped-for-good.md)
- 2027-01-05 [A large cleanup overflows a small resolver](bugs/store/bug-a-large-cleanup-overflows-a-small-resolver.md)
- 2027-01-05 [A layout that was given up made the store refuse every write](bugs/store/bug-a-lost-layout-refused-every-write.md)
- 2027-01-05 [A leader stopped appending for good after 621 days](bugs/store/bug-leader-stops-after-621-days.md)
- 2027-01-05 [A leader that lost large packets kept the lead](bugs/store/bug-a-leader-that-lost-large-packets-kept-the-lead.md)
- 2027-01-05 [A leader that no server could reach kept the lead](bugs/store/bug-a-leader-that-no-server-reached-kept-the-lead.md)
- 2027-01-05 [A node deleted or cut the only copy of a damaged file](bugs/store/bug-only-copy-was-deleted.md)
- 2027-01-05 [A raised knob of FoundationDB stopped every server](bugs/store/bug-a-raised-knob-stopped-every-server.md) · current, since [a batch for every commit failed](bugs/store/bug-a-batch-for-every-commit-stopped-foundationdb.md)
- 2027-01-05 [A removal moved more onto the other nodes than their heaps held](bugs/store/bug-removal-overfilled-the-heaps.md)
- 2027-01-05 [A restart of the whole store cancelled the checkpoint that was due](bugs/store/bug-restart-cancelled-the-checkpoint.md)
- 2027-01-05 [A short cut made a node drop all its data](bugs/store/bug-short-cut-made-a-node-copy-everything.md)
- 2027-01-05 [A store node at a new IP address was not found for 30 s](bugs/store/bug-node-at-a-new-address-is-not-found.md)
- 2027-01-05 [A stranger's idle connections stopped every store node](bugs/store/bug-idle-connections-stop-a-store-node.md)
- 2027-01-05 [A wiped node replayed more than its heap held](bugs/store/bug-a-replay-overfilled-a-small-heap.md)
- 2027-01-05 [An empty node never caught up over a narrow link](bugs/store/bug-copy-collapsed-on-a-narrow-link.md)
- 2027-01-05 [Losing a zone while a vote moves stops the store](bugs/store/bug-a-zone-lost-while-a-vote-moves.md)
- 2027-01-05 [No client could connect while the disks were slow](bugs/store/bug-fresh-reads-starve-on-slow-disks.md)
- 2027-01-05 [On slow links two followers split the vote again and again](bugs/store/bug-votes-split-again-and-again.md)
- 2027-01-05 [One stuck connection between store nodes was never replaced](bugs/store/bug-stuck-connection-stops-the-store.md)
- 2027-01-05 [Refused multis killed a majority of the store](bugs/store/bug-refused-multis-killed-store-nodes.md)
- 2027-01-05 [The only voter served from an old disk](bugs/store/bug-the-only-voter-served-from-an-old-disk.md)
- 2027-01-05 [Two processes spoke as one member](bugs/store/bug-two-processes-spoke-as-one-member.md)
- 2027-01-05 [`force-rejoin` did not end some waits](bugs/store/bug-force-rejoin-did-not-end-some-waits.md) · current, but [one rule](bugs/store/bug-force-rejoin-gave-up-a-paused-node.md) now says who is given up
- 2027-01-06 [A forfeit that committed late left no copy of a partition](bugs/store/bug-a-late-forfeit-voided-every-copy.md)
- 2027-01-06 [A node that returned unwiped kept writes that force-rejoin gave up](bugs/store/bug-node-keeps-writes-that-force-gave-up.md)
- 2027-01-06 [A node with writes that were given up stopped without saying what to do](bugs/store/bug-a-forced-log-broke-an-invariant.md)
- 2027-01-06 [A read was hedged only once](bugs/store/bug-a-read-was-hedged-only-once.md)
- 2027-01-06 [A stale note stopped a lone node, with the wrong reason](bugs/store/bug-a-stale-note-stopped-a-lone-node.md)
- 2027-01-06 [A store node stayed behind](bugs/store/bug-a-store-node-stayed-behind.md) · current, but [such a node now stops and says why](bugs/store/bug-a-store-node-never-caught-up.md)
- 2027-01-06 [An order log lost its end, and the node served less data](bugs/store/bug-order-log-lost-its-end-unnoticed.md)
- 2027-01-06 [Writes paused for over a second, because a new leader was cold](bugs/store/bug-a-new-leader-was-cold.md)
- 2027-01-08 [A large store filled its order log before its checkpoint ended](bugs/store/bug-a-large-store-outran-its-checkpoints.md)
- 2027-01-08 [A store node never caught up](bugs/store/bug-a-store-node-never-caught-up.md)
- 2027-01-09 [A batch for every commit stopped FoundationDB](bugs/store/bug-a-batch-for-every-commit-stopped-foundationdb.md)
- 2027-01-09 [A client's data passed for a record of the order log](bugs/store/bug-client-data-passed-for-an-order-record.md)
- 2027-01-09 [A knob that no client can see stopped every server](bugs/store/bug-a-hidden-knob-stopped-every-server.md) · replaced by [shared batches again](bugs/store/bug-a-batch-for-every-commit-stopped-foundationdb.md)
- 2027-01-09 [A stopped server crashed in FoundationDB's client](bugs/store/bug-a-stopped-server-crashed-in-foundationdbs-client.md)
- 2027-01-09 [A stopping leader found nobody good enough to succeed it](bugs/store/bug-a-stopping-leader-found-no-successor.md)
- 2027-01-09 [A store node did not start on a volume of its own](bugs/store/bug-a-node-did-not-start-on-a-new-volume.md)
- 2027-01-09 [A tail missed markers](bugs/store/bug-a-tail-missed-markers.md)
- 2027-01-09 [A voter with little memory stopped all writes when it led](bugs/store/bug-a-small-voter-stopped-all-writes.md)
- 2027-01-09 [Damage could gather unseen on every copy](bugs/store/bug-damage-gathered-on-every-copy.md)
- 2027-01-09 [Large writes passed FoundationDB's throttle, and dead clients' locks stayed](bugs/store/bug-large-writes-passed-foundationdbs-throttle.md)
- 2027-01-09 [One flipped bit and a force gave an empty tree](bugs/store/bug-a-force-served-an-empty-tree.md)
- 2027-01-09 [Replacing a node filled the healthy ones](bugs/store/bug-a-move-filled-healthy-nodes.md)
- 2027-01-09 [Sets filled FoundationDB for good](bugs/store/bug-sets-filled-foundationdb.md)
- 2027-01-09 [Slow syncs filled the order log, and all service stopped](bugs/store/bug-slow-syncs-filled-the-order-log.md)
- 2027-01-09 [The store counted on a node whose disk hung](bugs/store/bug-the-store-counted-on-a-hung-disk.md)
- 2027-01-09 [`force-rejoin` gave up a node that was only paused](bugs/store/bug-force-rejoin-gave-up-a-paused-node.md)
- 2027-01-09 [`force-rejoin` left transactions half done](bugs/store/bug-a-force-tore-transactions.md)
- 2027-01-10 [A late status stopped FoundationDB's commits](bugs/store/bug-a-late-status-stopped-foundationdbs-commits.md)
- 2027-01-10 [A loading node did not stand in for a hung peer](bugs/store/bug-a-loading-node-did-not-stand-in.md)
- 2027-01-10 [A lone node wrote to its order log before it found a damaged file](bugs/store/bug-a-lone-node-wrote-before-it-found-the-damage.md)
- 2027-01-10 [A move over narrow links stopped writes for minutes](bugs/store/bug-a-move-over-narrow-links-stopped-writes.md)
- 2027-01-10 [A slow node filled its disk](bugs/store/bug-a-slow-node-filled-its-disk.md)
- 2027-01-10 [A store node never gave up on a client that had gone silent](bugs/store/bug-a-store-node-never-gave-up-on-a-silent-client.md)
- 2027-01-10 [An empty node was sent its data twice](bugs/store/bug-an-empty-node-was-sent-its-data-twice.md)
- 2027-01-10 [An overload of FoundationDB expired idle clients](bugs/store/bug-an-overload-of-foundationdb-expired-idle-clients.md)
- 2027-01-10 [Damage to a log was found only at the next start](bugs/store/bug-logs-were-never-scrubbed.md)
- 2027-01-10 [Five voters were announced too early](bugs/store/bug-five-voters-were-announced-too-early.md)
- 2027-01-10 [FoundationDB refused counts and multis within the limits](bugs/store/bug-foundationdb-refused-counts-and-multis-within-the-limits.md)
- 2027-01-10 [One hung file harmed the whole store, or ended its node](bugs/store/bug-one-hung-file-harmed-the-whole-store.md)
- 2027-01-10 [Slow storage was taken for a queue](bugs/store/bug-slow-storage-was-taken-for-a-queue.md)

## Bugs: requests

- 2027-01-05 [A contended node's writes stalled after a zone was cut off](bugs/requests/bug-contended-writes-stalled-after-a-zone-cut.md)
- 2027-01-05 [A create of a busy lock node was never answered](bugs/requests/bug-a-create-of-a-busy-lock-was-never-answered.md)
- 2027-01-05 [A drain cut off writes, and said that it had answered all](bugs/requests/bug-a-drain-cut-off-a-write.md)
- 2027-01-05 [A large multi starved on the store's false conflicts](bugs/requests/bug-a-large-multi-starved-on-false-conflicts.md)
- 2027-01-05 [A multi over thousands of live nodes was never answered](bugs/requests/bug-a-wide-multi-was-never-answered.md)
- 2027-01-05 [A read that outlasted its version was tried for ever](bugs/requests/bug-a-slow-count-was-retried-for-ever.md)
- 2027-01-05 [At version -1, two conditional sets both succeeded](bugs/requests/bug-a-version-of-minus-one.md)
- 2027-01-05 [Heavy multis on contended nodes stalled everybody](bugs/requests/bug-heavy-multis-at-many-owners-stalled-everybody.md)
- 2027-01-06 [A drain lost replies on a narrow link](bugs/requests/bug-a-drain-lost-replies-on-a-narrow-link.md)
- 2027-01-06 [Sessions that keep ending starve the writes to their nodes' parent](bugs/requests/bug-ending-sessions-starve-a-parents-writes.md) · current, but its holds were replaced by [one kind for both sides](decisions/sessions/one-kind-of-hold.md)
- 2027-01-09 [A count that outlasted its version missed writes](bugs/requests/bug-a-long-count-missed-writes.md)
- 2027-01-09 [A dead shard held up bystanders](bugs/requests/bug-a-dead-shard-held-up-bystanders.md)
- 2027-01-10 [A cold start excused a slow owner](bugs/requests/bug-a-cold-start-excused-a-slow-owner.md)
- 2027-01-10 [A container went together with its last child](bugs/requests/bug-a-container-went-with-its-last-child.md)
- 2027-01-10 [A recursive remove got NOTEMPTY for a subtree that nobody touched](bugs/requests/bug-a-quiet-subtree-was-called-not-empty.md)
- 2027-01-10 [A slow store, or a library's exception, could stop a server](bugs/requests/bug-a-slow-store-or-a-library-could-stop-a-server.md)
- 2027-01-10 [A write took effect behind one that had thrown](bugs/requests/bug-a-write-landed-behind-one-that-threw.md)
- 2027-01-10 [Slow owners came and went, and one that paused rarely stayed](bugs/requests/bug-slow-owners-came-and-went.md)

## Bugs: sessions

- 2027-01-05 [A cleanup read long paths a hundred times over](bugs/sessions/bug-cleanup-reread-long-paths.md)
- 2027-01-05 [A late answer to a ping left a client no time to move](bugs/sessions/bug-a-late-answer-leaves-no-time-to-move.md)
- 2027-01-05 [A late heartbeat kept a dead client's lock](bugs/sessions/bug-late-heartbeat-keeps-a-lock.md)
- 2027-01-05 [A lock waited behind the deletion of empty containers](bugs/sessions/bug-locks-waited-behind-containers.md)
- 2027-01-05 [A long limit on timeouts made every expiry late](bugs/sessions/bug-a-long-timeout-made-every-expiry-late.md)
- 2027-01-05 [A lost rack's cleanups aborted each other](bugs/sessions/bug-a-racks-cleanups-aborted-each-other.md)
- 2027-01-05 [A lost rack's ephemerals outlived their deadline on slow disks](bugs/sessions/bug-lost-rack-was-late-on-slow-disks.md)
- 2027-01-05 [A queued handshake kept a dead client's lock](bugs/sessions/bug-queued-handshake-keeps-a-lock.md)
- 2027-01-05 [A server kept slices that it could not clean](bugs/sessions/bug-a-server-kept-slices-that-it-could-not-clean.md)
- 2027-01-05 [A store past its second mark kept locks alive](bugs/sessions/bug-an-overfull-store-kept-locks.md)
- 2027-01-05 [A store that refused a third of its commits slowed the clock](bugs/sessions/bug-refused-commits-slowed-the-clock.md) · replaced by [Dead clients' locks stayed while most calls failed](bugs/sessions/bug-locks-stayed-while-most-calls-failed.md)
- 2027-01-05 [A stranger who kept changing a quota kept dead clients' locks](bugs/sessions/bug-changing-a-quota-kept-locks-alive.md)
- 2027-01-05 [A stranger's abandoned sessions kept others' locks alive](bugs/sessions/bug-abandoned-sessions-kept-locks.md)
- 2027-01-05 [An old write landed after its client had reconnected](bugs/sessions/bug-old-write-lands-after-a-reconnect.md)
- 2027-01-05 [Backdating a heartbeat expired a live session](bugs/sessions/bug-backdating-expired-a-live-session.md)
- 2027-01-05 [Cleaning up under a long ACL ran the store out of memory](bugs/sessions/bug-cleanup-under-a-long-acl-killed-the-store.md)
- 2027-01-05 [Closed sessions piled up faster than their watches were removed](bugs/sessions/bug-closed-sessions-piled-up.md)
- 2027-01-05 [Live sessions expired because their handshakes waited behind writes](bugs/sessions/bug-handshakes-waited-behind-writes.md)
- 2027-01-05 [Locks were late when a server died as they fell due](bugs/sessions/bug-locks-were-late-when-a-server-died.md)
- 2027-01-05 [Other sessions' large cleanups delayed a lock of one node](bugs/sessions/bug-large-cleanups-delayed-locks.md)
- 2027-01-05 [Servers that crashed in turn slowed the clock](bugs/sessions/bug-servers-that-crash-in-turn-slowed-the-clock.md)
- 2027-01-05 [Stopping a server expired a live client](bugs/sessions/bug-drain-expires-a-live-session.md)
- 2027-01-06 [A cleanup in many small steps is late on slow disks](bugs/sessions/bug-a-cleanup-in-small-steps-is-late.md)
- 2027-01-06 [A container is late on slow disks](bugs/sessions/bug-a-container-is-late-on-slow-disks.md) · replaced by [New ACLs kept locks on slow disks, and containers went late](bugs/sessions/bug-new-acls-kept-locks-on-slow-disks.md)
- 2027-01-06 [A handshake that waited behind a flood of sockets kept a dead client's lock](bugs/sessions/bug-a-handshake-behind-a-flood-kept-a-lock.md)
- 2027-01-06 [A heartbeat that waited for the one before it kept a dead client's lock](bugs/sessions/bug-a-heartbeat-waited-for-the-one-before.md)
- 2027-01-06 [A lagging server dates a handshake late](bugs/sessions/bug-a-lagging-server-dates-a-handshake-late.md) · replaced by [One slow server kept dead clients' locks](bugs/sessions/bug-one-slow-server-kept-locks.md)
- 2027-01-06 [A server of 0.2 keeps dead clients' locks on slow disks](bugs/sessions/bug-an-old-server-keeps-locks-on-slow-disks.md)
- 2027-01-06 [An abandoned handshake expired a live session](bugs/sessions/bug-an-abandoned-handshake-expired-a-live-session.md)
- 2027-01-06 [An isolated server is slow to hang up](bugs/sessions/bug-an-isolated-server-is-slow-to-hang-up.md)
- 2027-01-06 [Long paths go late on FoundationDB](bugs/sessions/bug-long-paths-go-late-on-foundationdb.md)
- 2027-01-06 [Many addresses keep a client out on slow disks](bugs/sessions/bug-many-addresses-keep-a-client-out-on-slow-disks.md) · replaced by [An early answer to a resumption](decisions/sessions/an-early-answer-to-a-resumption.md)
- 2027-01-06 [One server's fast wall clock ended a long TTL](bugs/sessions/bug-fast-wall-clock-ends-a-long-ttl.md) · replaced in part by [Long TTLs by monotonic time](decisions/sessions/long-ttls-by-monotonic-time.md)
- 2027-01-06 [The last server's drain expired live sessions](bugs/sessions/bug-the-last-drain-expired-live-sessions.md)
- 2027-01-08 [A busy server's share of a rack was ended twice](bugs/sessions/bug-a-busy-server-was-taken-over.md)
- 2027-01-08 [A crowd of nearly due sessions stopped the timekeeper](bugs/sessions/bug-a-crowd-of-due-sessions-stopped-the-timekeeper.md)
- 2027-01-08 [A zone that was cut off kept its clients](bugs/sessions/bug-a-cut-off-zone-kept-its-clients.md)
- 2027-01-08 [Long paths went late, since they were walked by the character](bugs/sessions/bug-long-paths-were-walked-by-the-character.md)
- 2027-01-09 [A claim of unknown outcome left its slice unscanned](bugs/sessions/bug-a-won-claim-left-its-slice-unscanned.md)
- 2027-01-09 [A client was told "expired" before its nodes were gone](bugs/sessions/bug-a-client-was-told-expired-before-its-nodes-were-gone.md)
- 2027-01-09 [A close behind a call was dropped](bugs/sessions/bug-a-close-behind-a-call-was-dropped.md)
- 2027-01-09 [A compaction closed a connection that had just resumed](bugs/sessions/bug-a-compaction-closed-a-new-connection.md)
- 2027-01-09 [A container went without its grace](bugs/sessions/bug-a-container-went-without-its-grace.md)
- 2027-01-09 [A full port expired live clients](bugs/sessions/bug-a-full-port-expired-live-clients.md)
- 2027-01-09 [A lock waited behind heavy leftovers](bugs/sessions/bug-a-lock-waited-behind-heavy-leftovers.md)
- 2027-01-09 [A paused client kept its lock during a batch](bugs/sessions/bug-a-paused-client-kept-its-lock-during-a-batch.md)
- 2027-01-09 [A proxy took the welcome of a client that had given up](bugs/sessions/bug-a-proxy-took-an-abandoned-welcome.md) · replaced by [A new session's first write is answered at once](decisions/sessions/a-first-write-is-answered-at-once.md)
- 2027-01-09 [A server kept clients that it could not keep alive](bugs/sessions/bug-a-server-kept-clients-that-it-could-not-keep-alive.md)
- 2027-01-09 [A stalled proxy gave a Curator lock two holders, and the guard against that hung clients](bugs/sessions/bug-a-stalled-proxy-gave-a-lock-two-holders.md)
- 2027-01-09 [A waiter took a lock with the node of a session that it had given up](bugs/sessions/bug-a-waiter-took-a-lock-with-its-old-node.md) · replaced in part by [A stalled proxy gave a Curator lock two holders](bugs/sessions/bug-a-stalled-proxy-gave-a-lock-two-holders.md)
- 2027-01-09 [A write behind an abandoned handshake for a new session landed late](bugs/sessions/bug-a-write-behind-a-new-handshake-landed-late.md) · replaced by [A new session's first write is answered at once](decisions/sessions/a-first-write-is-answered-at-once.md)
- 2027-01-09 [An early answer to a resumption promised too little](bugs/sessions/bug-an-early-answer-promised-too-little.md)
- 2027-01-09 [An outage drove Node.js and Go to a paused server](bugs/sessions/bug-an-outage-drove-clients-to-a-paused-server.md)
- 2027-01-09 [Dead clients' locks stayed while most calls failed](bugs/sessions/bug-locks-stayed-while-most-calls-failed.md)
- 2027-01-09 [New ACLs kept locks on slow disks, and containers went late](bugs/sessions/bug-new-acls-kept-locks-on-slow-disks.md)
- 2027-01-09 [One slow server kept dead clients' locks](bugs/sessions/bug-one-slow-server-kept-locks.md)
- 2027-01-09 [Resumptions waited behind new sockets, or found no descriptor](bugs/sessions/bug-resumptions-waited-behind-new-sockets.md)
- 2027-01-10 [A crowd of TLS handshakes outlasts its sessions](bugs/sessions/bug-a-crowd-of-tls-handshakes-outlasts-its-sessions.md)
- 2027-01-10 [A suspect's write waited past its time](bugs/sessions/bug-a-suspects-write-waited-past-its-time.md)
- 2027-01-10 [Cleanups waited for what they could have done earlier](bugs/sessions/bug-cleanups-waited-for-what-they-could-have-done-earlier.md)
- 2027-01-10 [Events kept a client on a stuck connection](bugs/sessions/bug-events-kept-a-client-on-a-stuck-connection.md)
- 2027-01-10 [Long writes to a busy server lie unread until their sessions expire](bugs/sessions/bug-long-writes-lie-unread-until-their-sessions-expire.md)
- 2027-01-10 [Restoring watches starved the handshakes behind them](bugs/sessions/bug-restoring-watches-starved-handshakes.md)
- 2027-01-10 [Sets under a quota made a lock late on slow disks](bugs/sessions/bug-sets-under-a-quota-made-a-lock-late.md)
- 2027-01-11 [A changing quota made a lock late on slow disks](bugs/sessions/bug-a-changing-quota-made-a-lock-late.md)
- 2027-01-11 [A cleanup that was sent again counted no conflict](bugs/sessions/bug-a-cleanup-that-was-sent-again-counted-no-conflict.md)

## Bugs: watches

- 2027-01-05 [A closing session was not told of the deletion of its own ephemerals](bugs/watches/bug-closing-session-misses-its-events.md)
- 2027-01-05 [A persistent watch gets events again after a reconnect](bugs/watches/bug-persistent-watch-repeats-events.md) · replaced in part by [What the socket shows of events that have arrived](decisions/watches/events-that-have-arrived.md)
- 2027-01-05 [A session that kept reconnecting lost events after six minutes](bugs/watches/bug-events-lost-after-minutes-of-reconnecting.md)
- 2027-01-05 [A stall after a slow handshake ended a list of watches](bugs/watches/bug-a-stall-after-a-slow-handshake-ended-a-list.md) · replaced by [Where a list of watches ends](decisions/watches/where-a-list-of-watches-ends.md)
- 2027-01-05 [An event was lost when a request preceded the login](bugs/watches/bug-event-lost-before-the-login.md)
- 2027-01-05 [Events after a reconnect waited for a ping](bugs/watches/bug-events-waited-for-a-ping.md) · replaced by [Where a list of watches ends](decisions/watches/where-a-list-of-watches-ends.md)
- 2027-01-05 [Old events came again at every reconnect](bugs/watches/bug-old-events-came-again-at-every-reconnect.md) · replaced by [Time passed for a receipt of events](bugs/watches/bug-time-passed-for-a-receipt.md)
- 2027-01-05 [The Go client got events again after a reconnect](bugs/watches/bug-go-client-gets-events-again.md) · replaced by [Where a list of watches ends](decisions/watches/where-a-list-of-watches-ends.md)
- 2027-01-05 [The shared feed grew faster than it was trimmed](bugs/watches/bug-shared-feed-outgrew-its-trimming.md)
- 2027-01-06 [A cache that restarted was refused its watches](bugs/watches/bug-a-restarted-cache-was-refused-its-watches.md)
- 2027-01-06 [A cleanup's events went by an ACL that had been replaced](bugs/watches/bug-cleanup-goes-by-a-replaced-acl.md) · current, but its holds were replaced by [one kind for both sides](decisions/sessions/one-kind-of-hold.md)
- 2027-01-06 [A client with SASL and many watches was never served again](bugs/watches/bug-a-login-waited-for-the-watches.md)
- 2027-01-06 [A late handshake dropped a live client's watches](bugs/watches/bug-a-late-handshake-dropped-live-watches.md)
- 2027-01-06 [A login between two pieces of a list made an event late](bugs/watches/bug-a-login-between-two-pieces-made-an-event-late.md) · replaced by [Where a list of watches ends](decisions/watches/where-a-list-of-watches-ends.md)
- 2027-01-06 [A persistent watch misses changes after a load](bugs/watches/bug-a-load-brings-no-persistent-watches.md) · replaced by [Sessions were served across a gap in their events](bugs/watches/bug-sessions-were-served-across-a-gap.md)
- 2027-01-06 [A reconnect waited behind its own list of watches](bugs/watches/bug-a-reconnect-waited-behind-its-own-list.md)
- 2027-01-06 [A request that overtook short pieces of a watch list preceded their events](bugs/watches/bug-short-pieces-behind-a-request.md) · replaced by [Where a list of watches ends](decisions/watches/where-a-list-of-watches-ends.md)
- 2027-01-06 [A session that reconnected often never shed its spent watches](bugs/watches/bug-spent-watches-pile-up.md)
- 2027-01-06 [A stalled client was taken to have no list of watches](bugs/watches/bug-a-stalled-client-was-taken-to-have-no-list.md) · replaced by [Where a list of watches ends](decisions/watches/where-a-list-of-watches-ends.md)
- 2027-01-06 [A stalled store fired spent watches](bugs/watches/bug-a-stalled-store-fired-spent-watches.md)
- 2027-01-06 [A tally ended a list before the watch of a saved event](bugs/watches/bug-a-tally-ended-a-list-before-a-saved-event.md) · replaced by [Where a list of watches ends](decisions/watches/where-a-list-of-watches-ends.md)
- 2027-01-06 [An event on a slow link was lost at a reconnect](bugs/watches/bug-event-lost-on-a-slow-link.md) · replaced in part by [Time passed for a receipt of events](bugs/watches/bug-time-passed-for-a-receipt.md)
- 2027-01-06 [Events that were kept for a slow link filled the store](bugs/watches/bug-kept-events-filled-the-store.md) · replaced in part by [What the socket shows of events that have arrived](decisions/watches/events-that-have-arrived.md) and [One horizon for the events that are kept](decisions/watches/one-horizon-for-events.md)
- 2027-01-06 [Listeners that were owed nothing were told that they had expired](bugs/watches/bug-live-listeners-were-told-expired.md) · replaced in part by [Where a list of watches ends](decisions/watches/where-a-list-of-watches-ends.md)
- 2027-01-06 [Short pieces of a watch list gave events out of order](bugs/watches/bug-events-out-of-order-after-short-watch-lists.md) · replaced by [Where a list of watches ends](decisions/watches/where-a-list-of-watches-ends.md)
- 2027-01-08 [A refused watch had an old zxid](bugs/watches/bug-a-refused-watch-had-an-old-zxid.md)
- 2027-01-08 [The rest of an old list ended a new one](bugs/watches/bug-the-rest-of-an-old-list-ended-a-new-one.md)
- 2027-01-09 [A close passed for a receipt of events](bugs/watches/bug-a-close-passed-for-a-receipt.md)
- 2027-01-09 [A drain dropped a list of watches](bugs/watches/bug-a-drain-dropped-a-list-of-watches.md)
- 2027-01-09 [A guess dropped a list of watches](bugs/watches/bug-a-guess-dropped-a-list-of-watches.md)
- 2027-01-09 [A guess ended a list of watches](bugs/watches/bug-a-guess-ended-a-list-of-watches.md)
- 2027-01-09 [A listener of a fast stream expired at its next reconnect](bugs/watches/bug-a-fast-listener-expired.md)
- 2027-01-09 [A listener that was sent on never caught up](bugs/watches/bug-a-replay-never-caught-up.md) · replaced by [A listener of a fast stream expired at its next reconnect](bugs/watches/bug-a-fast-listener-expired.md)
- 2027-01-09 [A login behind the list of watches missed an event](bugs/watches/bug-a-login-behind-the-list-missed-an-event.md)
- 2027-01-09 [A long ACL passed for a lost event](bugs/watches/bug-a-long-acl-passed-for-a-lost-event.md)
- 2027-01-09 [A slow listener learns too late that its server has gone](bugs/watches/bug-a-slow-listener-learns-late-of-a-close.md)
- 2027-01-09 [A stranger's receipt went too soon](bugs/watches/bug-a-strangers-receipt-went-too-soon.md)
- 2027-01-09 [A watch that was set again got a later change's event](bugs/watches/bug-a-watch-set-again-got-a-later-event.md)
- 2027-01-09 [After a load, a reply passed a list of watches](bugs/watches/bug-a-reply-passed-a-list-after-a-load.md)
- 2027-01-09 [An event came for a watch that was never set](bugs/watches/bug-an-event-came-for-a-watch-that-was-never-set.md)
- 2027-01-09 [An expiry for a gap gave a lock two holders](bugs/watches/bug-a-gap-gave-a-lock-two-holders.md) · replaced in part by [A move copies the watch rows](decisions/migration/a-move-copies-the-watch-rows.md)
- 2027-01-09 [Eight watchers made a multi too large, and nine did not](bugs/watches/bug-eight-watchers-refused-a-multi.md)
- 2027-01-09 [Sessions were served across a gap in their events](bugs/watches/bug-sessions-were-served-across-a-gap.md) · replaced in part by [Time passed for a receipt of events](bugs/watches/bug-time-passed-for-a-receipt.md), [An expiry for a gap gave a lock two holders](bugs/watches/bug-a-gap-gave-a-lock-two-holders.md) and [A move copies the watch rows](decisions/migration/a-move-copies-the-watch-rows.md)
- 2027-01-09 [Time passed for a receipt of events](bugs/watches/bug-time-passed-for-a-receipt.md) · replaced in part by [A listener of a fast stream expired at its next reconnect](bugs/watches/bug-a-fast-listener-expired.md)
- 2027-01-09 [Whole lists of watches were doubted](bugs/watches/bug-whole-lists-were-doubted.md)
- 2027-01-10 [A client that listens to another subtree waits behind a lost rack's events](bugs/watches/bug-another-subtrees-listener-waits-behind-a-rack.md)
- 2027-01-10 [A late list woke a spent watch, and invented a deletion](bugs/watches/bug-a-late-list-woke-a-spent-watch.md)
- 2027-01-10 [A listener that was seconds behind was never served](bugs/watches/bug-a-listener-that-was-behind-was-never-served.md)
- 2027-01-10 [A login that waited behind a write let an event come after later replies](bugs/watches/bug-a-waiting-login-let-an-event-come-late.md)
- 2027-01-10 [A lost rack under recursive watches stopped every server](bugs/watches/bug-a-rack-under-recursive-watches-stopped-every-server.md)
- 2027-01-10 [A new login brought a persistent watch events that replies had passed](bugs/watches/bug-a-login-brought-a-persistent-watch-old-events.md)
- 2027-01-10 [A released lock waited for a replay](bugs/watches/bug-a-released-lock-waited-for-a-replay.md)
- 2027-01-10 [A replay held back the shared feed](bugs/watches/bug-a-replay-held-back-the-shared-feed.md)
- 2027-01-10 [A slow listener's events left the shared feed before they were folded](bugs/watches/bug-a-slow-listeners-events-left-the-shared-feed.md)
- 2027-01-10 [A stalled second piece of a list repeated an event](bugs/watches/bug-a-stalled-second-piece-repeated-an-event.md)
- 2027-01-10 [A watch that was set again made a piece of a list look like its last](bugs/watches/bug-a-watch-set-again-ended-a-list.md)
- 2027-01-10 [A withheld event comes at the next reconnect, behind reads that showed its change](bugs/watches/bug-a-withheld-event-comes-at-a-reconnect.md)
- 2027-01-10 [Every listener folded the rack for itself](bugs/watches/bug-every-listener-folded-the-rack-for-itself.md)
- 2027-01-10 [Go got a spent watch's event again if its first connection had had no reply](bugs/watches/bug-go-went-unmarked.md) · replaced in part by [A call of Node.js never ended](bugs/clients/bug-a-call-of-node-never-ended.md)
- 2027-01-10 [Node.js lost a protected event if a read ahead of its login set the watch](bugs/watches/bug-a-read-ahead-of-a-login-loses-an-event.md)
- 2027-01-10 [Slow disks sent healthy listeners on](bugs/watches/bug-slow-disks-send-listeners-on.md) · replaced in part by [A replay held back the shared feed](bugs/watches/bug-a-replay-held-back-the-shared-feed.md)
- 2027-01-10 [Three seeds with a late watch list](bugs/watches/bug-three-seeds-with-a-late-watch-list.md)

## Bugs: clients

- 2027-01-05 [A C client with a long batch was left hanging](bugs/clients/bug-c-client-hangs-during-a-batch.md) · replaced by [A served call is a heartbeat](decisions/sessions/a-served-call-is-a-heartbeat.md)
- 2027-01-05 [A client with a saved password could not write](bugs/clients/bug-a-saved-password-could-not-write.md) · replaced by [A saved password gets no exception](decisions/clients/no-exception-for-saved-passwords.md)
- 2027-01-05 [The Node.js client forgot its last zxid at each reconnect](bugs/clients/bug-node-client-forgets-its-zxid.md)
- 2027-01-05 [ZooKeeper 3.4's C client lost the second event of a zxid](bugs/clients/bug-old-c-client-loses-an-event.md)
- 2027-01-05 [kazoo stopped for good when a server hung up during SASL](bugs/clients/bug-kazoo-stops-after-a-hang-up-in-sasl.md)
- 2027-01-06 [A fixed password held up a stock client's writes](bugs/clients/bug-a-fixed-password-held-up-writes.md)
- 2027-01-06 [A full store killed old clients](bugs/clients/bug-a-full-store-killed-old-clients.md) · replaced by [No room is a system error](decisions/clients/no-room-is-a-system-error.md)
- 2027-01-06 [A paused server stopped kazoo in its login](bugs/clients/bug-a-paused-server-stopped-kazoo-in-its-login.md)
- 2027-01-06 [A refused multi killed the C client](bugs/clients/bug-a-refused-multi-killed-the-c-client.md) · replaced by [the same form for every client](decisions/clients/answers-in-the-order-of-asking.md#the-guesses-that-are-left)
- 2027-01-06 [A slow login ended the C client](bugs/clients/bug-a-slow-login-ended-the-c-client.md) · replaced by [A served call is a heartbeat](decisions/sessions/a-served-call-is-a-heartbeat.md)
- 2027-01-06 [One C client lost its batch, on an idle cluster](bugs/clients/bug-a-lone-c-client-lost-its-batch.md) · replaced by [A served call is a heartbeat](decisions/sessions/a-served-call-is-a-heartbeat.md)
- 2027-01-06 [Several C clients lost their batches together](bugs/clients/bug-c-writers-lost-their-batches.md) · replaced by [A served call is a heartbeat](decisions/sessions/a-served-call-is-a-heartbeat.md)
- 2027-01-06 [The Go client got an unknown error after a lost answer](bugs/clients/bug-go-client-got-an-unknown-error.md)
- 2027-01-06 [kazoo and the C client stalled over TLS](bugs/clients/bug-kazoo-and-c-stalled-over-tls.md)
- 2027-01-09 [A Node.js lock holder was cut off in the middle of a frame](bugs/clients/bug-node-was-cut-off-in-mid-frame.md)
- 2027-01-09 [A drain left a recipe of kazoo deaf](bugs/clients/bug-a-drain-left-a-kazoo-recipe-deaf.md)
- 2027-01-09 [A drain stopped kazoo in its login](bugs/clients/bug-a-drain-stopped-kazoo-in-its-login.md)
- 2027-01-09 [Node.js waited a timeout for its first reply](bugs/clients/bug-node-waited-for-its-first-reply.md)
- 2027-01-09 [Node.js was answered out of turn](bugs/clients/bug-node-was-answered-out-of-turn.md)
- 2027-01-10 [A call of Node.js never ended](bugs/clients/bug-a-call-of-node-never-ended.md)
- 2027-01-10 [A client without a login kept getting events](bugs/clients/bug-a-client-without-a-login-kept-getting-events.md)
- 2027-01-10 [A drain, a limit or a ban cut Node.js off in the middle of a frame](bugs/clients/bug-most-endings-tore-a-frame.md)
- 2027-01-10 [A refused multi ended ClickHouse's session](bugs/clients/bug-a-refused-multi-ended-clickhouses-session.md)
- 2027-01-10 [A required login killed Node.js, even with the password](bugs/clients/bug-a-required-login-killed-node.md)
- 2027-01-10 [A short recursive listing past closed znodes was refused](bugs/clients/bug-a-short-recursive-listing-was-refused.md)
- 2027-01-10 [C 3.4 was never answered once it had pinged](bugs/clients/bug-c-was-never-answered-once-it-had-pinged.md)
- 2027-01-10 [ClickHouse could not read tables that it had read on 0.5](bugs/clients/bug-clickhouse-could-not-read-a-large-table.md)
- 2027-01-10 [Other clients' pages broke a listing](bugs/clients/bug-other-clients-pages-broke-a-listing.md)
- 2027-01-10 [Version 1 of PROXY differed from its specification](bugs/clients/bug-proxy-version-1-differed-from-its-specification.md)

## Bugs: capacity

- 2027-01-05 [200 watch lists ran a server out of memory](bugs/capacity/bug-watch-lists-killed-a-server.md)
- 2027-01-05 [A client whose event was withheld could not reconnect to a full store](bugs/capacity/bug-no-reconnect-to-a-full-store.md)
- 2027-01-05 [A disk past its high-water mark still filled](bugs/capacity/bug-disk-filled-past-its-mark.md)
- 2027-01-05 [A flood of sessions with a few watches each filled the store](bugs/capacity/bug-a-flood-of-small-sessions-filled-the-store.md)
- 2027-01-05 [A hard limit read outside the budget](bugs/capacity/bug-a-hard-limit-read-outside-the-budget.md) · replaced by [A quota was set on a glimpse of its subtree](bugs/capacity/bug-a-quota-was-set-on-a-glimpse-of-its-subtree.md)
- 2027-01-05 [A quota's usage was stale between two pipelined writes](bugs/capacity/bug-stale-usage-between-writes.md)
- 2027-01-05 [A write that was sent after a new quota's reply passed its limit](bugs/capacity/bug-a-write-passed-a-new-quota.md)
- 2027-01-05 [Abandoned watches filled the store](bugs/capacity/bug-abandoned-watches-filled-the-store.md)
- 2027-01-05 [All greedy clients together filled a server's heap](bugs/capacity/bug-greedy-clients-together-filled-the-heap.md)
- 2027-01-05 [Deletes of long paths got past the second mark](bugs/capacity/bug-deletes-of-long-paths-passed-the-second-mark.md)
- 2027-01-05 [Empty watch lists kept the store full](bugs/capacity/bug-empty-watch-lists-keep-the-store-full.md)
- 2027-01-06 [An overload outlasted its cause](bugs/capacity/bug-overload-outlasts-its-cause.md)
- 2027-01-06 [Listers of a huge directory were hung up on](bugs/capacity/bug-listers-were-hung-up-on.md)
- 2027-01-06 [One multi for a herd filled the heap](bugs/capacity/bug-one-multi-for-a-herd-filled-the-heap.md)
- 2027-01-09 [A moving client gets less than its rate](bugs/capacity/bug-a-moving-client-gets-less-than-its-rate.md)
- 2027-01-09 [A new quota did not count the writes just ahead of it](bugs/capacity/bug-a-new-quota-missed-its-own-transaction.md)
- 2027-01-09 [A new quota missed writes that were under way](bugs/capacity/bug-a-new-quota-misses-writes-under-way.md)
- 2027-01-09 [A node that had missed the deletes kept an empty store full](bugs/capacity/bug-a-stale-node-kept-an-empty-store-full.md)
- 2027-01-09 [A quota was set on a glimpse of its subtree, which could freeze a loop](bugs/capacity/bug-a-quota-was-set-on-a-glimpse-of-its-subtree.md) · current, and [what was left is mended](bugs/requests/bug-a-long-count-missed-writes.md)
- 2027-01-09 [Concurrent writers passed a hard quota, and racing sets were miscounted](bugs/capacity/bug-concurrent-writers-passed-a-hard-quota.md)
- 2027-01-09 [Limits held up releases, and evicted sessions that could stay](bugs/capacity/bug-limits-held-up-releases-and-evicted-old-sessions.md)
- 2027-01-09 [One multi exhausted a server's heap, and any exception stopped it](bugs/capacity/bug-one-multi-exhausted-the-heap.md)
- 2027-01-09 [One write with a long quota path stopped a server](bugs/capacity/bug-a-long-quota-path-stopped-a-server.md)
- 2027-01-09 [Work under way exhausted a small heap](bugs/capacity/bug-work-under-way-exhausted-a-small-heap.md)
- 2027-01-10 [A cleanup left a large, busy quota miscounted for good](bugs/capacity/bug-a-cleanup-left-a-busy-quota-miscounted.md)
- 2027-01-10 [A crowd of sessions outgrows a full store](bugs/capacity/bug-a-crowd-of-sessions-outgrows-a-full-store.md)
- 2027-01-10 [A full backlog closed a crowd's connections](bugs/capacity/bug-a-full-backlog-closed-a-crowds-connections.md)
- 2027-01-10 [A node whose disk had filled stayed out after the deletes](bugs/capacity/bug-a-node-with-a-full-disk-stayed-out.md)
- 2027-01-10 [A store far past full refused some deletes](bugs/capacity/bug-a-full-store-refused-deletes.md)
- 2027-01-10 [A write was refused for room that was free at its zxid](bugs/capacity/bug-a-write-was-refused-for-room-that-was-free.md)
- 2027-01-10 [An outage closed the windows on its backlog](bugs/capacity/bug-an-outage-closed-the-windows-on-its-backlog.md)
- 2027-01-10 [Compressed input took a loop's turns](bugs/capacity/bug-compressed-input-took-a-loops-turns.md)
- 2027-01-10 [Ephemerals outgrew a full store, and a replaced node could not catch up](bugs/capacity/bug-ephemerals-outgrew-a-full-store.md)
- 2027-01-10 [In an overload, busy clients heard nothing and left](bugs/capacity/bug-busy-clients-heard-nothing-and-left.md)
- 2027-01-10 [Keeper's requests escaped a limit, and could not release a lock under one](bugs/capacity/bug-keepers-requests-escaped-a-limit.md)
- 2027-01-10 [Node.js escaped its user's limit at each reconnect](bugs/capacity/bug-node-escaped-its-users-limit.md)
- 2027-01-10 [Once an overload's clients begin to leave, their reconnects keep it collapsed](bugs/capacity/bug-an-overloads-reconnects-keep-it-collapsed.md)
- 2027-01-10 [One address took all the room for watches](bugs/capacity/bug-one-address-took-all-the-room-for-watches.md)
- 2027-01-10 [Repeated recursive removes held a thread for seconds](bugs/capacity/bug-repeated-recursive-removes-held-a-thread.md)
- 2027-01-10 [Short unsent frames filled the heap](bugs/capacity/bug-short-unsent-frames-filled-the-heap.md)
- 2027-01-10 [Slow disks collapse the rate of a busy crowd, and its clients leave](bugs/capacity/bug-slow-disks-collapse-a-busy-crowds-rate.md)
- 2027-01-10 [Under a limit, one restart kept idle caches reconnecting for good](bugs/capacity/bug-a-limit-kept-caches-reconnecting.md)
- 2027-01-11 [A closed connection kept a long write's turn](bugs/capacity/bug-a-closed-connection-kept-a-long-writes-turn.md)
- 2027-01-11 [Deposits made a multi too large](bugs/capacity/bug-deposits-made-a-multi-too-large.md)

## Bugs: security

- 2027-01-05 [One long x509 name froze a serving loop](bugs/security/bug-long-x509-name-froze-a-server.md)
- 2027-01-05 [One refused multi rotated the audit log away](bugs/security/bug-one-refused-multi-wiped-the-audit-log.md)
- 2027-01-06 [A node took up a certificate that was good only for a client](bugs/security/bug-a-node-took-up-a-clients-certificate.md)
- 2027-01-06 [A stranger could stop all creates in a protected subtree](bugs/security/bug-a-stranger-limited-a-protected-subtree.md) · replaced by [A quota was set on a glimpse of its subtree](bugs/capacity/bug-a-quota-was-set-on-a-glimpse-of-its-subtree.md)
- 2027-01-09 [A client could pass for a node if the two authorities were related](bugs/security/bug-a-related-authority-passed-the-guard.md)
- 2027-01-09 [A local proxy opened the console to everybody](bugs/security/bug-a-local-proxy-opened-the-console.md)
- 2027-01-09 [A renewal made a new authority, and locked the clients out](bugs/security/bug-a-renewal-made-a-new-authority.md)
- 2027-01-09 [A wrong password used up a user's rates](bugs/security/bug-a-wrong-password-used-up-a-rate.md)
- 2027-01-09 [An imported session could be taken by its id](bugs/security/bug-an-imported-session-could-be-taken-by-its-id.md)
- 2027-01-09 [Strangers could wipe the audit log, and read hidden names in the metrics](bugs/security/bug-strangers-wiped-the-audit-log-and-read-hidden-names.md)
- 2027-01-09 [The audit log missed expiries](bugs/security/bug-the-audit-log-missed-expiries.md)
- 2027-01-10 [A keytab that was briefly missing stopped clients for good](bugs/security/bug-a-missing-keytab-stopped-clients.md)
- 2027-01-10 [The archiver and the standby never loaded a renewed certificate](bugs/security/bug-commands-never-loaded-a-renewed-certificate.md)

## Bugs: recovery

- 2027-01-05 [A load's own time counted against a short TTL](bugs/recovery/bug-load-counts-against-a-short-ttl.md)
- 2027-01-05 [A second restore revived a session whose lock the first had lost](bugs/recovery/bug-second-restore-revives-a-session.md)
- 2027-01-05 [No backup worked after a restore with the highest --above](bugs/recovery/bug-no-backup-after-the-highest-restore.md)
- 2027-01-05 [Servers that outlived their store neither served the restored one nor ended](bugs/recovery/bug-servers-never-serve-the-restored-store.md)
- 2027-01-05 [Servers went on in a tree that was cleared under them](bugs/recovery/bug-servers-go-on-in-a-cleared-tree.md)
- 2027-01-05 [The backup of a lost store replaced the good backup](bugs/recovery/bug-backup-of-a-lost-store-replaces-the-good-one.md) · replaced in part by [A backup replaced a newer one](bugs/recovery/bug-a-backup-replaced-a-newer-one.md)
- 2027-01-09 [A backup did not fit a store of the same size](bugs/recovery/bug-a-backup-did-not-fit-its-own-store.md) · replaced in part by [Versions of lost history were given out again](bugs/recovery/bug-lost-versions-came-again.md)
- 2027-01-09 [A backup replaced a newer one](bugs/recovery/bug-a-backup-replaced-a-newer-one.md)
- 2027-01-09 [A dead archiver lost history](bugs/recovery/bug-a-dead-archiver-lost-history.md)
- 2027-01-09 [A forced promotion went ahead while changes still arrived](bugs/recovery/bug-forced-promotion-beside-a-live-primary.md)
- 2027-01-09 [A fork discarded the archive's backlog](bugs/recovery/bug-a-fork-discarded-the-archives-backlog.md) · replaced in part by [The archive missed the changes after a move, and a second fork](bugs/recovery/bug-the-archive-missed-a-move-and-a-second-fork.md)
- 2027-01-09 [A full backlog refused a new lock's parents](bugs/recovery/bug-a-full-backlog-refused-a-locks-parents.md)
- 2027-01-09 [A load left old quotas and bans in force, and dropped a new ban](bugs/recovery/bug-a-load-left-old-quotas-and-bans.md)
- 2027-01-09 [A loaded TTL node went early](bugs/recovery/bug-a-loaded-ttl-node-went-early.md)
- 2027-01-09 [A margin took names past an int](bugs/recovery/bug-a-margin-took-names-past-an-int.md)
- 2027-01-09 [A neighbour on FoundationDB blocked a promotion, and nothing said so beforehand](bugs/recovery/bug-a-neighbour-blocked-a-promotion-unseen.md)
- 2027-01-09 [A place in a queue waited for the embargo](bugs/recovery/bug-a-place-in-a-queue-waited-for-the-embargo.md)
- 2027-01-09 [A planned promotion ended every session, and a forced one left places in queues](bugs/recovery/bug-a-promotion-ended-every-session.md) · replaced in part by [A waiter took a lock with its old node](bugs/sessions/bug-a-waiter-took-a-lock-with-its-old-node.md)
- 2027-01-09 [A primary that was only cut off served on](bugs/recovery/bug-a-cut-off-primary-serves-on.md)
- 2027-01-09 [A promotion deleted an unused container](bugs/recovery/bug-a-promotion-deleted-an-unused-container.md)
- 2027-01-09 [A promotion gave out names and zxids that had been given before](bugs/recovery/bug-promotion-sets-names-back.md) · replaced in part by [Each kind of loss had its own margin of names](bugs/recovery/bug-each-loss-had-its-own-margin.md)
- 2027-01-09 [A promotion stopped the primary, and then could not finish](bugs/recovery/bug-promotion-leaves-no-cluster-serving.md)
- 2027-01-09 [A promotion went wrong next to a force, or to another promotion](bugs/recovery/bug-promotions-beside-a-force.md)
- 2027-01-09 [A prompt restore gave a held lock to another](bugs/recovery/bug-a-prompt-restore-gave-a-held-lock-away.md)
- 2027-01-09 [A session outlived the history that its client had seen](bugs/recovery/bug-a-session-outlives-lost-history.md) · replaced in part by [On a lone node's old disk, a client kept a session](bugs/recovery/bug-a-lone-nodes-old-disk-kept-sessions.md)
- 2027-01-09 [A standby copied a busy primary for ever](bugs/recovery/bug-a-standby-copied-a-busy-primary-for-ever.md)
- 2027-01-09 [A standby filled up in plain use, or was blocked by a stray key](bugs/recovery/bug-standby-fills-up-or-is-blocked.md)
- 2027-01-09 [A standby that was interrupted skipped acknowledged writes](bugs/recovery/bug-standby-skips-writes.md)
- 2027-01-09 [A store that was set back needed an option](bugs/recovery/bug-a-set-back-store-needed-an-option.md) · replaced in part by [Every cold start may be a rollback](decisions/recovery/every-cold-start-may-be-a-rollback.md)
- 2027-01-09 [A write of a session that a loss had ended committed afterwards](bugs/recovery/bug-an-ended-sessions-write-committed-after-a-loss.md)
- 2027-01-09 [An ACL's version came again after an undo and a loss](bugs/recovery/bug-an-acl-version-came-again-after-an-undo.md)
- 2027-01-09 [An undo confused the nodes of one path, and had containers deleted](bugs/recovery/bug-undo-confuses-the-nodes-of-a-path.md)
- 2027-01-09 [An undo from a backup invented a node, and reported one that it had skipped](bugs/recovery/bug-an-undo-from-a-backup-invented-a-node.md)
- 2027-01-09 [An undo gave lost numbers again](bugs/recovery/bug-an-undo-gave-lost-numbers-again.md)
- 2027-01-09 [An undo left out a job whose name was taken](bugs/recovery/bug-an-undo-left-out-a-job-whose-name-was-taken.md) · replaced in part by [An undo gave lost numbers again](bugs/recovery/bug-an-undo-gave-lost-numbers-again.md) and [An undo from a backup invented a node](bugs/recovery/bug-an-undo-from-a-backup-invented-a-node.md)
- 2027-01-09 [Clocks that were set together spoiled the archive](bugs/recovery/bug-clocks-that-were-set-together-spoiled-the-archive.md)
- 2027-01-09 [Each kind of loss had its own margin of names](bugs/recovery/bug-each-loss-had-its-own-margin.md) · replaced in part by [A margin took names past an int](bugs/recovery/bug-a-margin-took-names-past-an-int.md)
- 2027-01-09 [Listeners stretched a planned promotion](bugs/recovery/bug-listeners-stretched-a-promotion.md) · replaced by [A move copies the watch rows](decisions/migration/a-move-copies-the-watch-rows.md)
- 2027-01-09 [Lost certificates stopped a promotion](bugs/recovery/bug-lost-certificates-stopped-a-promotion.md)
- 2027-01-09 [Names repeated, or zxids went back, after a restore](bugs/recovery/bug-names-repeated-after-a-second-restore.md) · replaced in part by [Each kind of loss had its own margin of names](bugs/recovery/bug-each-loss-had-its-own-margin.md)
- 2027-01-09 [Old copies under all nodes went unnoticed](bugs/recovery/bug-old-copies-under-all-nodes-went-unnoticed.md)
- 2027-01-09 [On a lone node's old disk, a client kept a session whose lock was gone](bugs/recovery/bug-a-lone-nodes-old-disk-kept-sessions.md) · replaced in part by [A store that was set back needed an option](bugs/recovery/bug-a-set-back-store-needed-an-option.md)
- 2027-01-09 [Sessions aged in a paused load](bugs/recovery/bug-sessions-aged-in-a-paused-load.md)
- 2027-01-09 [Status advised a restore when it merely could not ask](bugs/recovery/bug-status-advised-a-restore-of-a-sound-store.md)
- 2027-01-09 [The archive missed the changes after a move, and a second fork](bugs/recovery/bug-the-archive-missed-a-move-and-a-second-fork.md)
- 2027-01-09 [The archive trusted a clock that it shared with a server](bugs/recovery/bug-the-archive-trusted-a-shared-clock.md) · current, but for what it leaves open, which [a third clock has mended](bugs/recovery/bug-clocks-that-were-set-together-spoiled-the-archive.md)
- 2027-01-09 [The standby and the archive did not notice a fork of history](bugs/recovery/bug-readers-miss-a-fork.md)
- 2027-01-09 [Three seconds of a wrong clock ruined an archive](bugs/recovery/bug-a-wrong-clock-ruined-the-archive.md)
- 2027-01-09 [Versions of lost history were given out again](bugs/recovery/bug-lost-versions-came-again.md)
- 2027-01-09 [`force-rejoin` set zxids and names back, and nobody noticed](bugs/recovery/bug-force-rejoin-set-zxids-back.md) · replaced in part by [Each kind of loss had its own margin of names](bugs/recovery/bug-each-loss-had-its-own-margin.md)
- 2027-01-10 [A force left no note for later restores](bugs/recovery/bug-a-force-left-no-note.md)
- 2027-01-10 [A loss after `tree load` repeated names](bugs/recovery/bug-a-loss-after-a-load-repeated-names.md)
- 2027-01-10 [A move after a cold start loses a listener's shared events](bugs/recovery/bug-a-move-after-a-cold-start-loses-shared-events.md)
- 2027-01-10 [A paused import or standby missed that its store had lost writes](bugs/recovery/bug-a-paused-command-missed-that-its-store-lost-writes.md)
- 2027-01-10 [A planned move left a gap in the archive](bugs/recovery/bug-a-planned-move-left-a-gap.md)
- 2027-01-10 [A planned move took a stalled store for gone](bugs/recovery/bug-a-move-took-a-stalled-store-for-gone.md)
- 2027-01-10 [A restore set names below those of a subtree's restore](bugs/recovery/bug-a-restore-fell-below-a-subtrees-restore.md)
- 2027-01-10 [A slow clock made a restore's margin negative](bugs/recovery/bug-a-slow-clock-made-the-margin-negative.md)
- 2027-01-10 [A stopped primary's backup shut out its successor's](bugs/recovery/bug-a-stopped-primarys-backup-shut-out-its-successors.md)
- 2027-01-10 [A subtree's note used up every counter](bugs/recovery/bug-a-subtrees-note-used-up-every-counter.md)
- 2027-01-10 [A subtree's restore set names back, and left children out](bugs/recovery/bug-a-subtrees-restore-set-names-back-and-left-children-out.md)
- 2027-01-10 [Backups in S3 stalled, passed over settings, and left files](bugs/recovery/bug-s3-stalled-and-passed-over-its-settings.md)
- 2027-01-10 [`force-rejoin` kept old sessions' places in queues](bugs/recovery/bug-force-rejoin-kept-old-places-in-queues.md)

## Bugs: migration

- 2027-01-05 [A cut-over lost writes that ZooKeeper's leader had not logged yet](bugs/migration/bug-cut-over-misses-writes-that-the-leader-had-not-logged.md)
- 2027-01-05 [A following import cut over without the writes of a later leader](bugs/migration/bug-cut-over-misses-the-death-of-the-followed-leader.md)
- 2027-01-05 [An export depended on the settings of ZooKeeper's library](bugs/migration/bug-an-export-depended-on-the-librarys-settings.md)
- 2027-01-05 [An export of a backup repeated the lost cluster's zxids](bugs/migration/bug-export-of-a-backup-repeats-zxids.md) · replaced by [restoring above what was lost](decisions/recovery/restoring-above-what-was-lost.md)
- 2027-01-05 [An export wrapped a sequential counter](bugs/migration/bug-export-wraps-a-sequential-counter.md)
- 2027-01-05 [An import refused the sound files of a ZooKeeper with another character set](bugs/migration/bug-import-refused-another-character-set.md)
- 2027-01-05 [An import took a damaged length for the end of the log](bugs/migration/bug-import-takes-a-damaged-length-for-the-end.md)
- 2027-01-05 [The guide's way back to ZooKeeper locked out clients that had only read](bugs/migration/bug-way-back-to-zookeeper-locks-out-readers.md)
- 2027-01-06 [A following import counted a quorum by an old list of members](bugs/migration/bug-import-counted-an-old-list-of-members.md)
- 2027-01-06 [A following import cut over beside a ZooKeeper that had been started again](bugs/migration/bug-a-cut-over-beside-a-restarted-zookeeper.md)
- 2027-01-06 [A new local cluster refused an import](bugs/migration/bug-a-new-cluster-refused-an-import.md)
- 2027-01-06 [An import died on an ACL that was newer than the snapshot's table](bugs/migration/bug-import-died-on-an-acl-newer-than-its-table.md)
- 2027-01-06 [An import lost the children of a node that was made again during a snapshot](bugs/migration/bug-import-lost-the-children-of-a-recreated-node.md)
- 2027-01-06 [An import of a running ZooKeeper was served](bugs/migration/bug-import-of-a-running-zookeeper-is-served.md) · replaced by [rehearsals that say so](decisions/migration/rehearsals-say-so.md)
- 2027-01-06 [An import passed over a damaged snapshot, or a missing last log](bugs/migration/bug-import-passes-over-a-damaged-snapshot.md)
- 2027-01-06 [An import took half a multi](bugs/migration/bug-import-took-half-a-multi.md)
- 2027-01-09 [A paused import cut over without acknowledged writes](bugs/migration/bug-a-paused-import-missed-writes.md)
- 2027-01-09 [A planned move doubled a limit on sessions](bugs/migration/bug-a-planned-move-doubled-a-limit-on-sessions.md)
- 2027-01-09 [A planned move hid a node that came and went](bugs/migration/bug-a-move-hid-a-node-that-came-and-went.md) · replaced by [A move copies the watch rows](decisions/migration/a-move-copies-the-watch-rows.md)
- 2027-01-09 [An export gave a lock two holders](bugs/migration/bug-an-export-gave-a-lock-two-holders.md)
- 2027-01-09 [An export or a planned move took a paused server for stopped](bugs/migration/bug-a-paused-server-is-taken-for-stopped.md)
- 2027-01-09 [An import deleted the TTL nodes of ZooKeeper 3.5.3](bugs/migration/bug-an-import-deleted-old-ttl-nodes.md)
- 2027-01-09 [An import did not count the nodes](bugs/migration/bug-an-import-did-not-count-the-nodes.md)
- 2027-01-09 [An import followed a log that ZooKeeper had abandoned](bugs/migration/bug-an-import-followed-an-abandoned-log.md)
- 2027-01-09 [An incomplete import refused a zeroed log](bugs/migration/bug-an-incomplete-import-refused-a-zeroed-log.md)
- 2027-01-10 [A move forgot a cold start](bugs/migration/bug-a-move-forgot-a-cold-start.md)
- 2027-01-10 [A planned move took a backup from before the servers ran again](bugs/migration/bug-a-move-took-an-old-backup.md)
- 2027-01-10 [An export gave lost versions out again](bugs/migration/bug-an-export-gave-lost-versions-again.md)
- 2027-01-10 [An import dropped quotas that were past the limits](bugs/migration/bug-an-import-dropped-quotas-past-the-limits.md)

## Bugs: operations

- 2027-01-05 [Four-letter words froze a server](bugs/operations/bug-four-letter-words-froze-a-server.md)
- 2027-01-05 [`local start` took a node that had just stopped for running](bugs/operations/bug-local-start-missed-a-node-that-had-just-stopped.md)
- 2027-01-05 [`status` believed the one node that was cut off](bugs/operations/bug-status-believed-a-cut-off-node.md)
- 2027-01-06 [An interrupted removal kept a local cluster down](bugs/operations/bug-an-interrupted-removal-kept-a-local-cluster-down.md)
- 2027-01-09 [A server was ready beside a dead shard](bugs/operations/bug-ready-beside-a-dead-shard.md)
- 2027-01-09 [A walk of the tree threw at a node that was being deleted](bugs/operations/bug-a-walk-meets-half-a-node.md)
- 2027-01-09 [Abandoned requests make probes fail](bugs/operations/bug-abandoned-requests-fail-the-probes.md)
- 2027-01-09 [Idle connections made probes fail](bugs/operations/bug-idle-connections-failed-the-probes.md) · replaced in part by [HTTP on Netty's codec](decisions/architecture/http-on-nettys-codec.md)
- 2027-01-09 [Telegraf dropped all of mntr](bugs/operations/bug-telegraf-dropped-all-of-mntr.md)
- 2027-01-09 [The console named the wrong holder, and called a slow cluster healthy](bugs/operations/bug-the-console-named-the-wrong-holder.md)
- 2027-01-09 [The console said what it did not know](bugs/operations/bug-the-console-said-what-it-did-not-know.md)
- 2027-01-09 [The guides could neither empty a full store nor go back to 0.3](bugs/operations/bug-two-ways-out-did-not-work.md)
- 2027-01-09 [`config` passed two values as one](bugs/operations/bug-config-passed-two-values-as-one.md)
- 2027-01-10 [A blackhole route looked like a dead node](bugs/operations/bug-a-blackhole-route-looked-like-a-dead-node.md)
- 2027-01-10 [A combined node ran out of direct memory](bugs/operations/bug-a-combined-node-ran-out-of-direct-memory.md)
- 2027-01-10 [A copy brought back jobs that had been consumed](bugs/operations/bug-a-copy-brought-back-consumed-jobs.md)
- 2027-01-10 [A copy lowered a cversion](bugs/operations/bug-a-copy-lowered-a-cversion.md)
- 2027-01-10 [A limit held calls back unseen](bugs/operations/bug-a-limit-held-calls-back-unseen.md)
- 2027-01-10 [A load refused its own dump, and missed a priority queue](bugs/operations/bug-a-load-misjudged-numbered-names.md)
- 2027-01-10 [A load took scattered jobs for times or ids](bugs/operations/bug-a-load-took-scattered-jobs-for-ids.md)
- 2027-01-10 [A mended roll forgot the server that it had stopped](bugs/operations/bug-a-mended-roll-forgot-its-stopped-server.md)
- 2027-01-10 [A pod's hook ran out of memory, and the store stopped](bugs/operations/bug-a-pods-hook-ran-out-of-memory.md)
- 2027-01-10 [A pod's hook took doubt for an uninstall](bugs/operations/bug-a-pods-hook-took-doubt-for-an-uninstall.md)
- 2027-01-10 [A removal deleted nodes that were made anew, and an overwrite was half made](bugs/operations/bug-a-removal-deleted-a-node-that-was-made-anew.md)
- 2027-01-10 [A roll behind a balancer expired live clients](bugs/operations/bug-a-roll-behind-a-balancer-expired-live-clients.md)
- 2027-01-10 [An overwrite replaced the jobs of a queue that was made anew](bugs/operations/bug-an-overwrite-replaced-other-jobs.md)
- 2027-01-10 [Copies guessed their counters, and set them last](bugs/operations/bug-copies-guessed-their-counters.md)
- 2027-01-10 [Deleting the namespace never ended](bugs/operations/bug-deleting-the-namespace-never-ended.md)
- 2027-01-10 [No alert fired when no server pod ran](bugs/operations/bug-no-alert-fired-when-no-server-pod-ran.md)
- 2027-01-10 [Servers never found store nodes that had all moved](bugs/operations/bug-servers-never-found-store-nodes-that-moved-together.md)
- 2027-01-10 [The chart's address led to a lost machine](bugs/operations/bug-the-charts-address-led-to-a-lost-machine.md)
- 2027-01-10 [The chart's names cut off Go clients at each update](bugs/operations/bug-the-charts-names-cut-off-go-clients.md)
- 2027-01-10 [The console's history was lost in a roll, and wrong after a pause](bugs/operations/bug-the-consoles-history-was-lost-or-wrong.md)
- 2027-01-10 [The console's p99 was above the slowest request](bugs/operations/bug-the-p99-was-above-the-slowest-request.md)
- 2027-01-10 [The documented way to turn off the slow log stopped the server](bugs/operations/bug-turning-off-the-slow-log-stopped-the-server.md)
- 2027-01-10 [The next release had the last one's name](bugs/operations/bug-the-next-release-had-the-last-ones-name.md)
- 2027-01-10 [Three commands gave wrong answers, and exited with 0](bugs/operations/bug-commands-that-were-wrong-and-succeeded.md)
- 2027-01-10 [`may-stop` counted on a combined node that was draining](bugs/operations/bug-may-stop-counted-on-a-draining-combined-node.md)
- 2027-01-10 [`may-stop` said yes without evidence](bugs/operations/bug-may-stop-said-yes-without-evidence.md)
- 2027-01-10 [`roll` refused to upgrade servers beside a store of one node](bugs/operations/bug-roll-refused-servers-beside-one-store-node.md)
- 2027-01-10 [`roll` restarted combined nodes beside a missing server](bugs/operations/bug-roll-restarted-combined-nodes-beside-a-missing-server.md)

## Bugs: testing

- 2027-01-04 [A wrong answer that was very likely the benchmark's](bugs/testing/a-false-wrong-answer.md)
- 2027-01-05 [A short `chaos` run harmed nothing](bugs/testing/bug-chaos-harmed-nothing.md)
- 2027-01-05 [One history got two verdicts](bugs/testing/bug-one-history-got-two-verdicts.md)
- 2027-01-05 [The benchmark's client tried the same dead servers again](bugs/testing/bug-benchmark-client-redrew-dead-servers.md)
- 2027-01-05 [The checker excused too much](bugs/testing/bug-the-checker-excused-too-much.md)
- 2027-01-06 [Three new seeds fail](bugs/testing/bug-three-new-seeds-fail.md) · replaced by [Seeds without marks](decisions/testing/seeds-without-marks.md)
- 2027-01-10 [A test raced a drain that had no clients](bugs/testing/bug-a-test-raced-a-drain-without-clients.md)
- 2027-01-10 [Two defects at the seams planted nothing](bugs/testing/bug-two-seam-defects-planted-nothing.md)
- 2027-01-10 [Two tests of resumption passed by luck](bugs/testing/bug-two-resumptions-were-lucky.md)
- 2027-01-11 [A fault test outlasted the order log's bound](bugs/testing/bug-a-fault-test-outlasted-the-order-logs-bound.md)

## Measurements

- 2027-01-04 [The baseline](measurements/baseline.md)
- 2027-01-04 [The first round, measured on one machine](measurements/first-round-on-one-machine.md) · replaced by [version 0.2's results](measurements/results-of-version-0.2.md)
- 2027-01-04 [The first round, measured on separate machines](measurements/first-round-on-separate-machines.md) · replaced by [version 0.2's results](measurements/results-of-version-0.2.md)
- 2027-01-04 [The slow seconds came from one core](measurements/the-interrupted-core.md)
- 2027-01-04 [The store on separate machines](measurements/store-on-separate-machines.md) · replaced by [the order log](decisions/store/order-log.md)
- 2027-01-04 [Twice the nodes, 1.7 times the rate](measurements/scaling-the-store.md) · replaced by [the order log](decisions/store/order-log.md)
- 2027-01-04 [What the rest of the protocol costs the main job](measurements/what-the-features-cost.md)
- 2027-01-04 [Why one machine stops near 50,000](measurements/a-full-machine.md)
- 2027-01-05 [Closing the second round](measurements/closing-the-second-round.md)
- 2027-01-05 [The main job on separate machines, after the second design](measurements/main-job-second-round.md)
- 2027-01-05 [The results of version 0.2](measurements/results-of-version-0.2.md) · replaced by [the present figures](../docs/performance.md), though no later version has been measured on separate machines
- 2027-01-05 [The second round, measured on one machine](measurements/second-round-on-one-machine.md) · current, but [profiled and measured again](measurements/cpu-of-a-write.md) since
- 2027-01-05 [What the third round's fixes cost](measurements/third-round-costs.md)
- 2027-01-05 [Where a write's CPU goes, and the last run on one machine](measurements/cpu-of-a-write.md)
- 2027-01-08 [Failures at full size](measurements/failures-at-full-size.md)
- 2027-01-08 [Failures at the peak](measurements/failures-at-the-peak.md)
- 2027-01-08 [The redesign on separate machines](measurements/the-redesign-on-separate-machines.md)
- 2027-01-08 [Timing many kinds of work, and taking TLS past Netty](measurements/time-wide.md) · current, but [a later entry](decisions/requests/a-few-clients-that-wait.md) has mended what a few clients lose
- 2027-01-08 [Tracing a write, and taking turns in step](measurements/tracing-a-write.md)
- 2027-01-08 [Twice the rate](measurements/twice-the-rate.md)
- 2027-01-08 [What makes the tail](measurements/what-makes-the-tail.md)
- 2027-01-08 [What the redesign gained](measurements/what-the-redesign-gained.md)
- 2027-01-09 [The results of version 0.4](measurements/results-of-version-0.4.md)
- 2027-01-10 [A hundred million znodes](measurements/a-hundred-million-znodes.md)
- 2027-01-10 [After the speed work](measurements/after-the-speed-work.md)
- 2027-01-10 [Figures from the earlier manual](measurements/figures-from-the-earlier-manual.md)
- 2027-01-10 [Four times the machines](measurements/four-times-the-machines.md)
- 2027-01-10 [Ten minutes at the target rate, and faults at 70% of it](measurements/ten-minutes-at-the-target-rate.md)
- 2027-01-10 [The closing check of 0.6: upgrades, old formats and installing](measurements/closing-check-upgrades.md)
- 2027-01-10 [The closing check: the reproductions of earlier bugs](measurements/closing-check-reproductions.md)
- 2027-01-10 [The figures of release 0.6](measurements/closing-check-figures.md)
- 2027-01-10 [The goals of 0.6, beside what was measured](measurements/the-goals-of-0.6.md)
- 2027-01-10 [The limits at full size](measurements/the-limits-at-full-size.md)
- 2027-01-10 [The main job after the first changes](measurements/the-main-job-after-the-first-changes.md)
- 2027-01-10 [The main job before and after the order of work](measurements/the-main-job-beside-the-order-of-work.md)
- 2027-01-10 [The main job with one sync and cores of its own](measurements/the-main-job-with-own-cores.md)
- 2027-01-10 [The main job's CPU, and its queues](measurements/the-main-jobs-cpu-and-its-queues.md)
- 2027-01-10 [The promises of 0.6, checked against clients' records](measurements/closing-check-promises.md)
- 2027-01-10 [What applying costs](measurements/what-applying-costs.md)
- 2027-01-10 [Where the time goes on one machine](measurements/where-the-time-goes-on-one-machine.md)
- 2027-01-10 [Where the time goes on separate machines](measurements/where-the-time-goes-on-separate-machines.md)

## Experiments

- 2027-01-04 [Checking the promises from outside](experiments/checking-the-promises.md)
- 2027-01-05 [Checking the promises again, on the second store](experiments/second-fault-check.md)
- 2027-01-05 [Checking the promises on separate machines](experiments/closing-fault-check.md)
- 2027-01-05 [Checking the third round's fixes against the promises](experiments/third-round-checks.md)
- 2027-01-05 [Following the guides from a fresh clone](experiments/following-the-guides.md)
- 2027-01-05 [Reading the import, the backup and the audit log](experiments/closing-review-of-migration.md)
- 2027-01-05 [Reading the servers once more](experiments/closing-review-of-the-layer.md)
- 2027-01-05 [The closing review of the store](experiments/closing-review-of-the-store.md)
- 2027-01-06 [Testers tried to break the system, and then each fix](experiments/third-round-testers.md)
- 2027-01-06 [The last testers, and the checks of the final code](experiments/third-round-last-testers.md)
- 2027-01-08 [A mirror of the tree in each server](experiments/a-mirror-of-the-tree.md) · current: a path not taken
- 2027-01-08 [A second look at the operator's commands](experiments/testing-the-operators-commands.md)
- 2027-01-08 [A server's turns, threads and collector](experiments/turns-threads-and-collectors.md) · replaced by [a longer beat](decisions/requests/a-longer-beat.md) and [huge pages for the heap](decisions/requests/huge-pages-for-the-heap.md)
- 2027-01-08 [Breaking the archive](experiments/breaking-the-archive.md)
- 2027-01-08 [Breaking the crash mark, the copies and the upgrade](experiments/breaking-the-mark-and-the-upgrade.md)
- 2027-01-08 [Breaking the features together](experiments/breaking-the-features-together.md)
- 2027-01-08 [Breaking the new store](experiments/breaking-the-new-store.md)
- 2027-01-08 [Breaking the operator's tools](experiments/breaking-the-operators-tools.md)
- 2027-01-08 [Breaking the standby](experiments/breaking-the-standby.md)
- 2027-01-08 [Checking the promises after the fourth round](experiments/fault-check-of-the-fourth-round.md)
- 2027-01-08 [Following the runbooks](experiments/following-the-runbooks.md)
- 2027-01-08 [The floor of a socket](experiments/the-floor-of-a-socket.md)
- 2027-01-08 [Trying to break the new servers](experiments/breaking-the-new-servers.md)
- 2027-01-08 [Trying to break the shared receipt, and what came with it](experiments/breaking-the-shared-receipt.md)
- 2027-01-08 [What new seeds found in 0.4](experiments/what-new-seeds-found-in-0.4.md)
- 2027-01-09 [Checking the promises before the release of 0.4](experiments/checking-the-promises-of-0.4.md)
- 2027-01-10 [A backup that writes outrun](experiments/a-backup-that-writes-outrun.md)
- 2027-01-10 [A newcomer on Kubernetes and in the code](experiments/a-newcomer-on-kubernetes-and-in-the-code.md)
- 2027-01-10 [A shrink over narrow links](experiments/a-shrink-over-narrow-links.md) · replaced by [the fix](bugs/store/bug-a-move-over-narrow-links-stopped-writes.md)
- 2027-01-10 [A spare archiver that takes the backlog over](experiments/a-spare-archiver.md)
- 2027-01-10 [Attacking 0.6, and then its fixes](experiments/attacking-0.6-and-its-fixes.md)
- 2027-01-10 [Breaking late watch lists, polling and a slow server's return](experiments/breaking-late-lists-and-polling.md)
- 2027-01-10 [Breaking the fixes of the tools and listings](experiments/breaking-the-fixes-of-the-tools.md)
- 2027-01-10 [Breaking the last changes of 0.6](experiments/breaking-the-last-changes.md)
- 2027-01-10 [Breaking the one sync and the five voters](experiments/breaking-the-one-sync.md)
- 2027-01-10 [Breaking the operator's tools of 0.6.1](experiments/breaking-the-tools-of-0.6.1.md)
- 2027-01-10 [Breaking the order of pipelines, and the withdrawal of a slow owner](experiments/breaking-the-order-of-pipelines.md)
- 2027-01-10 [Breaking the tree commands](experiments/breaking-the-tree-commands.md)
- 2027-01-10 [Checking a record of clients against the promises, before 0.6.1](experiments/checking-a-record-of-0-6-1.md)
- 2027-01-10 [Combining the limits](experiments/combining-the-limits.md)
- 2027-01-10 [Following the new guides](experiments/following-the-new-guides.md)
- 2027-01-10 [Racing a few clients, and a slow delete that stopped its server](experiments/racing-a-few-clients.md)
- 2027-01-10 [Racing the early cleanups](experiments/racing-the-early-cleanups.md)
- 2027-01-10 [Testing the servers of 0.6](experiments/testing-the-servers-of-0.6.md)
- 2027-01-10 [Trying to break the fixes of 0.6](experiments/trying-to-break-the-fixes-of-0-6.md)
- 2027-01-10 [Trying to break the store's new start and catching up](experiments/breaking-the-new-start.md)
- 2027-01-11 [Breaking the fixes of the store](experiments/breaking-the-fixes-of-the-store.md)
- 2027-01-11 [Breaking the refusals of an overload](experiments/breaking-the-refusals-of-an-overload.md)
- 2027-01-11 [Breaking the shared folds, late logins and the reserve of watches](experiments/breaking-folds-late-logins-and-the-reserve.md)
- 2027-01-11 [Moving sessions that are away, and racing cleanups again](experiments/moving-sessions-that-are-away.md)
