# The history

This page tells the project's story, and goes through the entries in the order of the work, up to version 0.6.
New entries need not be added to it, since [the index](index.md) lists them all.

## The story

ZooKeeper passes every write through one leader, and so our user's ensemble stalls near 20,000 writes a second. They need 150,000,
with the same clients and with locks that they can trust. The plan was to put stateless protocol servers (*the layer*) in
front of a transactional key-value store that scales out. [Others had tried that](decisions/architecture/prior-art.md) over FoundationDB, and what we found in
their code was lost events, locks that outlive their owners, and a parent node on which all writers collide.

Our first version worked, but was slow wherever writers met: on hot keys it was thirty times slower than ZooKeeper. Most of
the first round went on removing those meetings, so that sets of one node no longer conflict, a herd of watchers costs a
writer one entry, and thousands of sequential creates share a transaction. Then the limit moved to the number of packets
and round trips between machines. Meanwhile a simulator, a checker of recorded histories and plain reading found
[the bugs](bugs/bugs.md), many of them in watches and sessions.

The first round ended at `c05ab9a`. It carried the 150,000 writes a second, but with a write p99 of 76 ms where the target
is 25, because every commit waited for the slowest of several Raft logs and every write went to the store three times.
[The second round](#the-second-round) changed those two things, and mended the faults that an independent check found. The
new store rides out a slow node, and grows and shrinks while it serves. Its commit was at first no quicker than the old one's, and became so only after
[we traced one](decisions/store/order-log.md#tracing-a-commit). On separate machines a write now takes [about 60% of the time that it did](measurements/results-of-version-0.2.md#as-the-rate-rises), but the latency target is still missed.

The third round only [fixed bugs](#the-bugs-of-version-02), and left 43 known issues. [The fourth](#the-fourth-round) began with those.
It also turned many failing tests into stated limits, which was a mistake. The fifth takes that back, and again only [fixes bugs](#the-bugs-of-version-04).

## The decisions that shaped the system

1. [The store contract](decisions/architecture/store-contract.md). The layer may use only what FoundationDB can also do, and a zxid is the store's
   own commit versionstamp.
2. [Replicas log the bytes, and one thin log orders them](decisions/store/order-log.md). No commit waits for a slow node, and
   [the layout can change](decisions/store/layout.md) while the store serves, and so can [the number of copies](decisions/store/changing-the-copies.md). It replaced [several Raft logs merged into one order](decisions/store/store-design.md).
3. [The order log has its own Raft](decisions/store/consensus.md). We first [took one from a library](decisions/store/raft-library.md), and had to work against its grain.
4. [A disk is not trusted after a restart](decisions/store/rejoin.md). A replica repairs its log from its peers before it may vote. But [a crash on a machine that stays up is only a pause](decisions/store/a-crash-is-a-pause.md).
5. [The key layout](decisions/architecture/key-layout.md). What changes for different reasons has different keys, so siblings never conflict.
6. [Exactly once, by receipts](decisions/requests/exactly-once.md). Each write stores proof of itself, so the cure for any doubt is to send it again.
7. [Watches are durable subscriptions](decisions/watches/watches.md). Firing a watch and setting it again write nothing, and a reconnect loses no event.
8. [One change feed for each event loop](decisions/watches/feeds.md). One read tells a server that thousands of sessions are live and owed no event.
9. [Sessions age by the store's commits](decisions/sessions/time-and-expiry.md), so neither a wrong clock nor an outage expires anybody early.
10. [Sets of one node do not conflict](decisions/requests/hot-keys.md). That took hot keys from 3,000 sets a second to over 250,000.
11. [Sequential creates go to one owner](decisions/requests/sequential-storm.md), which commits them in groups.
12. [The whole system runs in a deterministic simulator](decisions/testing/simulator.md), and defects are planted to show that it can fail.

## The first round's smaller decisions

**Measuring**
- [The main job, and how it is measured](decisions/testing/main-job-and-target.md)
- [The baseline](measurements/baseline.md): the first complete version, beside ZooKeeper
- [Measuring overload, greed and memory](decisions/testing/measuring-overload-and-memory.md) without flattering the result
- Every run of the first round, [on one machine](measurements/first-round-on-one-machine.md) and [on separate machines](measurements/first-round-on-separate-machines.md)

**The failures that bite at scale**
- [Losing a rack](decisions/sessions/rack-loss.md) of 3,000 sessions at once
- [A herd of wide listings](decisions/watches/a-herd-of-wide-listings.md) after a lost rack, and where a herd's time goes
- [The herd](decisions/watches/herd.md): 20,000 sessions watch one directory
- [A ping's answer waits for older events](decisions/watches/pings-and-events.md): how a slow server broke *event-first*
- [Deep pipelines](decisions/requests/deep-pipelines.md): one session has a thousand requests in flight
- Three trade-offs that we built both ways: [which writes to forward](decisions/requests/forwarding.md),
  [when a watch counts as crowded](decisions/watches/crowd-bound.md), and [one heartbeat for each session or for many](decisions/sessions/heartbeats.md)

**The rest of ZooKeeper's protocol**
- [Persistent and recursive watches](decisions/watches/standing-watches.md)
- [Catching up a page at a time](decisions/watches/catching-up.md) after a reconnect
- [Containers and TTL nodes](decisions/sessions/containers-and-ttl.md)
- [Access control](decisions/security/access-control.md), and [what TLS costs](decisions/security/tls.md)
- [What these features cost the main job](measurements/what-the-features-cost.md)

**The speed of the layer**, one bottleneck after another
- [The floor of a socket](experiments/the-floor-of-a-socket.md): why there is no io_uring, and no loop of our own
- [Warming up](decisions/requests/warming-up.md) a cold JVM, and why the compiler stays busy
- [A server that is needed](decisions/capacity/a-needed-server.md) because the others are full
- [Waking an event loop less often](decisions/requests/a-servers-beat.md)
- [Keeping the peak rate under overload](decisions/capacity/overload.md), and [hearing a client behind its own backlog](decisions/capacity/a-dead-clients-backlog.md)
- [Fewer round trips for a write](decisions/requests/reading-ahead.md): one idea kept, and one built and removed
- On one machine: [cache misses](decisions/requests/cold-memory.md), [one core that took all the interrupts](measurements/the-interrupted-core.md), and
  [why it stops near 50,000 writes a second](measurements/a-full-machine.md)
- On separate machines: [packets, bytes and the slowest machine](decisions/requests/packets.md)

**The speed of the first store**
- [Its first bottlenecks on one machine](decisions/store/store-bottlenecks.md), and then [wake-ups, pages and files](decisions/store/store-wake-ups.md)
- [One thread for a round](decisions/store/one-thread-for-a-round.md), with fewer syncs and a compiled codec
- [Pages outside the heap](decisions/store/pages-outside-the-heap.md), and how a node's memory is shared
- [One sync for a commit](decisions/store/one-sync-for-a-commit.md), while the store is quiet
- [One sync at every rate](decisions/store/one-sync-at-every-rate.md): an entry is in a log only together with its sections
- [Five voters with three copies](decisions/store/five-voters-with-three-copies.md): one node down and one loss of power
- [The best-placed leader](decisions/store/the-best-placed-leader.md), across regions
- [Breaking the one sync and the five voters](experiments/breaking-the-one-sync.md): going back to three voters stopped the store
- [Breaking the new store](experiments/breaking-the-new-store.md): small nodes ran out of heap
- [Breaking the crash mark, the copies and the upgrade](experiments/breaking-the-mark-and-the-upgrade.md): a warm-up took every file descriptor
- [Rounds are paced by the load](decisions/store/rounds-by-the-load.md), and the resolver's table fits a cache
- [The resolver chains its writes in a ring](decisions/store/a-ring-of-writes.md)
- [A cheaper store](decisions/store/a-cheaper-store.md): one range of addresses, a quicker restart, and bounds on what waits
- [A hundred million znodes](measurements/a-hundred-million-znodes.md): 260 bytes for each, and what breaks at that size
- [What applying costs](measurements/what-applying-costs.md): ten misses for a run, and a flat profile
- [On separate machines](measurements/store-on-separate-machines.md): scaling out, failing over and slow disks
- [Fewer round trips in the Raft logs](decisions/store/pipelined-lanes.md)
- [Twice the nodes, 1.7 times the rate](measurements/scaling-the-store.md)

**FoundationDB**
- [The same layer on FoundationDB](decisions/store/foundationdb.md)
- [Packing its versionstamps into zxids](decisions/store/zxids-on-foundationdb.md)

**The evidence**
- [Every bug, and what found it](bugs/bugs.md), and [one wrong answer that was very likely the benchmark's](bugs/testing/a-false-wrong-answer.md)
- [Checking the promises from outside](experiments/checking-the-promises.md), on real processes under faults
- [Checking the promises again](experiments/second-fault-check.md), on the second store and the new request path
- [Checking the promises on separate machines](experiments/closing-fault-check.md), under power losses, partitions and greedy clients
- [Checking the promises after the fourth round](experiments/fault-check-of-the-fourth-round.md), with large values, slow readers and an upgrade from 0.3
- [Trying to break the new servers](experiments/breaking-the-new-servers.md), with an exact model, stock clients and a second reading of the changed tests
- [Trying to break the shared receipt](experiments/breaking-the-shared-receipt.md), with commits in doubt, evictions, and busy clients on slow disks
- [Checking the promises before the release of 0.4](experiments/checking-the-promises-of-0.4.md), with bans, an archive and a promotion under faults
- [The closing review of the store](experiments/closing-review-of-the-store.md), which found writes lost while the voters change
- [Reading the servers once more](experiments/closing-review-of-the-layer.md): seven defects that the checkers had passed
- [Reading the import, the backup and the audit log](experiments/closing-review-of-migration.md): TTL nodes that went early, damage that passed, and a logged password
- [Closing the second round](measurements/closing-the-second-round.md): the last checks, and every goal beside what was measured
- [Checking the store](decisions/testing/checking-the-store.md), and [each trap of its design with what would notice it](decisions/testing/store-traps.md)
- [Comparing with a real ZooKeeper](decisions/testing/comparing-with-zookeeper.md)
- [Stock clients, and other people's tests](decisions/testing/other-peoples-tests.md)

**Running it**
- [Import and restore](decisions/migration/import.md), and [a consistent backup while serving](decisions/recovery/backup.md)
- [Monitoring that costs a write nothing](decisions/operations/monitoring.md)
- [Counting load only while somebody looks, and sizes by a walk](decisions/operations/top-and-du.md)
- [Reloading settings at SIGHUP](decisions/operations/reloading-settings.md)
- [Stopping a node](decisions/operations/stopping-a-node.md) without the cost of a crash
- [The launcher](decisions/operations/launcher.md): when it builds, and how much heap a node takes
- [A node's heap is sized in Java](decisions/operations/sizing-the-heap-in-java.md), and the unit shows the notes of restores
- [A gate that answers in minutes](decisions/testing/a-gate-in-minutes.md), and [planted defects that outlast a rewrite](decisions/testing/defects-that-outlast-a-rewrite.md)
- [Following the runbooks](experiments/following-the-runbooks.md) without having seen the code
- [A second reading of the changed tests](decisions/testing/a-second-reading-of-the-changed-tests.md), and why some are skipped
- [A cluster on one machine](decisions/operations/local-cluster.md): finding its nodes, and cutting one off without root

## The second round

The new store is among [the shaping decisions](#the-decisions-that-shaped-the-system) above. These are the round's smaller ones.

**No lock outlives its dead owner**
- [Locks go first](decisions/sessions/locks-go-first.md), and no client can starve their cleanup
- [Cleanup reads within a budget](decisions/sessions/cleanup-budget.md), however long the paths that the dead leave behind
- [The expiry clock](decisions/sessions/expiry-clock.md) on a store that is slow or partly out
- [Stale frames](decisions/sessions/stale-frames.md): what a server finds when it has been away, and abandoned handshakes

**No one client stops the service**
- [Account once](decisions/capacity/account-once.md): one account for a connection, and one fair scheduler for a loop
- [Failures at the peak](measurements/failures-at-the-peak.md): what made them last, and lulls in a flood
- [The return of a store node](decisions/store/the-return-of-a-store-node.md): what a killed leader and a replay cost
- [Failures at full size](measurements/failures-at-full-size.md): what each fault costs, and reads that slowed a replay
- [A turn's reads are one batch](decisions/requests/reads-in-one-batch.md), and each is executed once
- [Greedy clients](decisions/capacity/greedy-clients.md): one budget for memory, and a loop apart for large requests
- [Scans with a limit in bytes](decisions/capacity/byte-limits.md), so that a read is weighed before it is made
- [A full store](decisions/capacity/a-full-store.md) refuses only what grows
- [Watches that multiply](decisions/capacity/watches-that-multiply.md): a filter of fixed size, and an ACL stored once

**A quicker way for a request**
- [Five additions to the store contract](decisions/architecture/richer-contract.md), without a branch in the layer
- [Two trips for a write, and one for a read](decisions/requests/two-trips.md), measured in virtual time
- [A session's requests overlap](decisions/requests/overlapping-requests.md), and so do a storm's groups
- [One write path, in five stages](decisions/requests/write-path.md): which fast paths earn their place
- [One kind of hold](decisions/sessions/one-kind-of-hold.md) between requests and cleanups, earliest due first
- [Catching up 10,000 watches](decisions/watches/many-watches.md) without a look at each
- [The second round on one machine](measurements/second-round-on-one-machine.md): what became slower, and the goals missed
- [The results of version 0.2](measurements/results-of-version-0.2.md), on one machine and on many
- [The main job on separate machines](measurements/main-job-second-round.md), after the second design: each goal, and why most are missed
- [A limit for a lost rack that throttled the main job](decisions/capacity/listing-limit.md), found in the closing runs
- [Where a write's CPU goes](measurements/cpu-of-a-write.md), and the last run on one machine

**Growing, shrinking and upgrading**
- [Resizing, as an operator sees it](decisions/operations/resizing-for-operators.md): what the commands wait for, and how the simulator resizes
- [Shedding sessions](decisions/sessions/shedding.md) from a server that is crowded, starved or cut off
- [Pinning the stored bytes](decisions/operations/stored-format.md), and marking a store with their version
- [Upgrading one node at a time](decisions/operations/upgrading.md), with one format for the whole cluster
- [Migrating a stopped cluster](decisions/operations/migrating-a-stopped-cluster.md), and writing no format before the last
- [Releasing 0.4](decisions/operations/releasing-0.4.md): the real old builds, their disks and backups, and a refusal for the format of 0.2

**Moving from ZooKeeper, and back**
- [No session before the import](decisions/migration/awaiting-an-import.md), and the addresses that Curator drops
- [Following ZooKeeper's log](decisions/migration/following-zookeeper.md), so that the cut-over is short
- [An import cuts over only on evidence](decisions/migration/cutting-over-on-evidence.md)
- [Exporting to ZooKeeper](decisions/migration/export.md), and the passwords that it will accept
- [Restoring beside a live tree on FoundationDB](decisions/recovery/restoring-beside-a-neighbour.md) without ageing its zxids
- [Kafka and SolrCloud](decisions/testing/applications.md), every night and through a fail-over

**More of what ZooKeeper has**
- [Kerberos](decisions/security/kerberos.md), checked off the loops and without the KDC
- [Quotas](decisions/capacity/quotas.md) that no writer conflicts on, corrected by a recount
- [The audit log](decisions/security/audit-log.md): where a line is written, and what it cannot know
- [A request limit that can be raised](decisions/clients/request-limit.md), and the chunks that a set leaves behind

**A release that an operator can run**
- [A tarball with its own Java](decisions/operations/release.md), and no test code on a node
- [Finding a lock's holder](decisions/operations/console.md): the web console reads the store, then asks the servers
- [Why was it slow?](decisions/operations/why-was-it-slow.md): each request marks its stages for nothing, and the store is asked afterwards
- [A day in the console](decisions/operations/a-day-in-the-console.md): one server records the cluster, and all keep a copy
- [Alerts, a dashboard and a reference](decisions/operations/alerts-and-reference.md) that cannot go stale
- [An exact count of nodes](decisions/operations/counting-nodes.md), for one atomic add
- [Reloading certificates](decisions/security/reloading-certificates.md) without risking a node

**Code that an outsider can read**
- [One layout, and the field's words](decisions/architecture/names-and-layout.md), with the traces that show no change of behaviour
- [Types in place of nulls](decisions/architecture/nulls.md), held by NullAway and Error Prone
- [One client for the test tools](decisions/testing/one-test-client.md), which shares no code with the server
- [Following the guides](experiments/following-the-guides.md) from a fresh clone, and the nine things that were wrong

## The third round's checks

- [The promises that we check](decisions/testing/promises.md), as they were worded when the round began
- [Checking the third round's fixes against the promises](experiments/third-round-checks.md), on real processes
- [Testers tried to break the system, and then each fix](experiments/third-round-testers.md)
- [What the fixes cost](measurements/third-round-costs.md), in speed

## The bugs of version 0.2

The third round added nothing, and went to bugs that reading and aimed experiments had found. Each entry tells how one showed, its cause, its fix and its test.

- [One long x509 name froze a serving loop](bugs/security/bug-long-x509-name-froze-a-server.md)
- [200 watch lists ran a server out of memory](bugs/capacity/bug-watch-lists-killed-a-server.md)
- [Four-letter words froze a server](bugs/operations/bug-four-letter-words-froze-a-server.md)
- [One refused multi rotated the audit log away](bugs/security/bug-one-refused-multi-wiped-the-audit-log.md)
- [Two processes spoke as one member](bugs/store/bug-two-processes-spoke-as-one-member.md)
- [Live sessions expired because their handshakes waited behind writes](bugs/sessions/bug-handshakes-waited-behind-writes.md)
- [A lost rack's ephemerals outlived their deadline on slow disks](bugs/sessions/bug-lost-rack-was-late-on-slow-disks.md)
- [A lock waited behind the deletion of empty containers](bugs/sessions/bug-locks-waited-behind-containers.md)
- [A stranger's abandoned sessions kept others' locks alive](bugs/sessions/bug-abandoned-sessions-kept-locks.md)
- [Other sessions' large cleanups delayed a lock of one node](bugs/sessions/bug-large-cleanups-delayed-locks.md)
- [A cleanup read long paths a hundred times over](bugs/sessions/bug-cleanup-reread-long-paths.md)
- [A crowd of nearly due sessions stopped the timekeeper](bugs/sessions/bug-a-crowd-of-due-sessions-stopped-the-timekeeper.md)
- [Closed sessions piled up faster than their watches were removed](bugs/sessions/bug-closed-sessions-piled-up.md)
- [The Node.js client forgot its last zxid at each reconnect](bugs/clients/bug-node-client-forgets-its-zxid.md)
- [Stopping a server expired a live client](bugs/sessions/bug-drain-expires-a-live-session.md)
- [A C client with a long batch was left hanging](bugs/clients/bug-c-client-hangs-during-a-batch.md)
- [An old write landed after its client had reconnected](bugs/sessions/bug-old-write-lands-after-a-reconnect.md)
- [No client could connect while the disks were slow](bugs/store/bug-fresh-reads-starve-on-slow-disks.md)
- [A candidate whose disk hung blocked every election](bugs/store/bug-hung-candidate-blocks-elections.md)
- [On slow links two followers split the vote again and again](bugs/store/bug-votes-split-again-and-again.md)
- [One stuck connection between store nodes was never replaced](bugs/store/bug-stuck-connection-stops-the-store.md)
- [A leader stopped appending for good after 621 days](bugs/store/bug-leader-stops-after-621-days.md)
- [A store node at a new IP address was not found for 30 s](bugs/store/bug-node-at-a-new-address-is-not-found.md)
- [A stranger's idle connections stopped every store node](bugs/store/bug-idle-connections-stop-a-store-node.md)
- [A long limit on timeouts made every expiry late](bugs/sessions/bug-a-long-timeout-made-every-expiry-late.md)
- [Servers that crashed in turn slowed the clock](bugs/sessions/bug-servers-that-crash-in-turn-slowed-the-clock.md)
- [At version -1, two conditional sets both succeeded](bugs/requests/bug-a-version-of-minus-one.md)
- [A quota's usage was stale between two pipelined writes](bugs/capacity/bug-stale-usage-between-writes.md)
- [A write that was sent after a new quota's reply passed its limit](bugs/capacity/bug-a-write-passed-a-new-quota.md)
- [A stranger who kept changing a quota kept dead clients' locks](bugs/sessions/bug-changing-a-quota-kept-locks-alive.md)
- [A stranger could stop all creates in a protected subtree](bugs/security/bug-a-stranger-limited-a-protected-subtree.md)
- [A multi over thousands of live nodes was never answered](bugs/requests/bug-a-wide-multi-was-never-answered.md)
- [A create of a busy lock node was never answered](bugs/requests/bug-a-create-of-a-busy-lock-was-never-answered.md)
- [A large multi starved on the store's false conflicts](bugs/requests/bug-a-large-multi-starved-on-false-conflicts.md)
- [A read that outlasted its version was tried for ever](bugs/requests/bug-a-slow-count-was-retried-for-ever.md)
- [Heavy multis on contended nodes stalled everybody](bugs/requests/bug-heavy-multis-at-many-owners-stalled-everybody.md)
- [A forced replica skipped writes that a paused peer had](bugs/store/bug-forced-replica-skipped-writes.md)
- [An order log lost its end, and the node served less data](bugs/store/bug-order-log-lost-its-end-unnoticed.md)
- [A node deleted or cut the only copy of a damaged file](bugs/store/bug-only-copy-was-deleted.md)
- [A removal moved more onto the other nodes than their heaps held](bugs/store/bug-removal-overfilled-the-heaps.md)
- [A disk past its high-water mark still filled](bugs/capacity/bug-disk-filled-past-its-mark.md)
- [A short cut made a node drop all its data](bugs/store/bug-short-cut-made-a-node-copy-everything.md)
- [An empty node never caught up over a narrow link](bugs/store/bug-copy-collapsed-on-a-narrow-link.md)
- [A restart of the whole store cancelled the checkpoint that was due](bugs/store/bug-restart-cancelled-the-checkpoint.md)
- [A large store filled its order log before its checkpoint ended](bugs/store/bug-a-large-store-outran-its-checkpoints.md)
- [Cleaning up under a long ACL ran the store out of memory](bugs/sessions/bug-cleanup-under-a-long-acl-killed-the-store.md)
- [Refused multis killed a majority of the store](bugs/store/bug-refused-multis-killed-store-nodes.md)
- [The shared feed grew faster than it was trimmed](bugs/watches/bug-shared-feed-outgrew-its-trimming.md)
- [The only voter served from an old disk](bugs/store/bug-the-only-voter-served-from-an-old-disk.md)
- [A founder that was restored from an old image served alone](bugs/store/bug-a-restored-founder-served-alone.md)
- [`force-rejoin` did not end some waits](bugs/store/bug-force-rejoin-did-not-end-some-waits.md)
- [A layout that was given up made the store refuse every write](bugs/store/bug-a-lost-layout-refused-every-write.md)
- [An event was lost when a request preceded the login](bugs/watches/bug-event-lost-before-the-login.md)
- [An event on a slow link was lost at a reconnect](bugs/watches/bug-event-lost-on-a-slow-link.md)
- [The Go client got events again after a reconnect](bugs/watches/bug-go-client-gets-events-again.md)
- [A session that kept reconnecting lost events after six minutes](bugs/watches/bug-events-lost-after-minutes-of-reconnecting.md)
- [Short pieces of a watch list gave events out of order](bugs/watches/bug-events-out-of-order-after-short-watch-lists.md)
- [A persistent watch gets events again after a reconnect](bugs/watches/bug-persistent-watch-repeats-events.md)
- [A session that reconnected often never shed its spent watches](bugs/watches/bug-spent-watches-pile-up.md)
- [Empty watch lists kept the store full](bugs/capacity/bug-empty-watch-lists-keep-the-store-full.md)
- [A client whose event was withheld could not reconnect to a full store](bugs/capacity/bug-no-reconnect-to-a-full-store.md)
- [A late heartbeat kept a dead client's lock](bugs/sessions/bug-late-heartbeat-keeps-a-lock.md)
- [A queued handshake kept a dead client's lock](bugs/sessions/bug-queued-handshake-keeps-a-lock.md)
- [ZooKeeper 3.4's C client lost the second event of a zxid](bugs/clients/bug-old-c-client-loses-an-event.md)
- [A closing session was not told of the deletion of its own ephemerals](bugs/watches/bug-closing-session-misses-its-events.md)
- [kazoo stopped for good when a server hung up during SASL](bugs/clients/bug-kazoo-stops-after-a-hang-up-in-sasl.md)
- [A cleanup's events went by an ACL that had been replaced](bugs/watches/bug-cleanup-goes-by-a-replaced-acl.md)
- [Losing a zone while a vote moves stops the store](bugs/store/bug-a-zone-lost-while-a-vote-moves.md)
- [Servers that outlived their store neither served the restored one nor ended](bugs/recovery/bug-servers-never-serve-the-restored-store.md)
- [Servers went on in a tree that was cleared under them](bugs/recovery/bug-servers-go-on-in-a-cleared-tree.md)
- [One server's fast wall clock ended a long TTL](bugs/sessions/bug-fast-wall-clock-ends-a-long-ttl.md)
- [A load's own time counted against a short TTL](bugs/recovery/bug-load-counts-against-a-short-ttl.md)
- [A following import cut over without the writes of a later leader](bugs/migration/bug-cut-over-misses-the-death-of-the-followed-leader.md)
- [A cut-over lost writes that ZooKeeper's leader had not logged yet](bugs/migration/bug-cut-over-misses-writes-that-the-leader-had-not-logged.md)
- [The backup of a lost store replaced the good backup](bugs/recovery/bug-backup-of-a-lost-store-replaces-the-good-one.md)
- [An import took a damaged length for the end of the log](bugs/migration/bug-import-takes-a-damaged-length-for-the-end.md)
- [An import passed over a damaged snapshot, or a missing last log](bugs/migration/bug-import-passes-over-a-damaged-snapshot.md)
- [A second restore revived a session whose lock the first had lost](bugs/recovery/bug-second-restore-revives-a-session.md)
- [An export wrapped a sequential counter](bugs/migration/bug-export-wraps-a-sequential-counter.md)
- [An export of a backup repeated the lost cluster's zxids](bugs/migration/bug-export-of-a-backup-repeats-zxids.md)
- [No backup worked after a restore with the highest --above](bugs/recovery/bug-no-backup-after-the-highest-restore.md)
- [The guide's way back to ZooKeeper locked out clients that had only read](bugs/migration/bug-way-back-to-zookeeper-locks-out-readers.md)
- [An import of a running ZooKeeper was served](bugs/migration/bug-import-of-a-running-zookeeper-is-served.md)
- [A leader that no server could reach kept the lead](bugs/store/bug-a-leader-that-no-server-reached-kept-the-lead.md)
- [A leader that lost large packets kept the lead](bugs/store/bug-a-leader-that-lost-large-packets-kept-the-lead.md)
- [Abandoned watches filled the store](bugs/capacity/bug-abandoned-watches-filled-the-store.md)
- [All greedy clients together filled a server's heap](bugs/capacity/bug-greedy-clients-together-filled-the-heap.md)
- [A client's data could pass for a record of the log](bugs/store/bug-client-data-could-pass-for-a-record.md)
- [A node that returned unwiped kept writes that force-rejoin gave up](bugs/store/bug-node-keeps-writes-that-force-gave-up.md)
- [The benchmark's client tried the same dead servers again](bugs/testing/bug-benchmark-client-redrew-dead-servers.md)
- [A store past its second mark kept locks alive](bugs/sessions/bug-an-overfull-store-kept-locks.md)
- [Deletes of long paths got past the second mark](bugs/capacity/bug-deletes-of-long-paths-passed-the-second-mark.md)
- [A flood of sessions with a few watches each filled the store](bugs/capacity/bug-a-flood-of-small-sessions-filled-the-store.md)
- [Listeners that were owed nothing were told that they had expired](bugs/watches/bug-live-listeners-were-told-expired.md)
- [Events that were kept for a slow link filled the store](bugs/watches/bug-kept-events-filled-the-store.md)
- [A request that overtook short pieces of a watch list preceded their events](bugs/watches/bug-short-pieces-behind-a-request.md)
- [Backdating a heartbeat expired a live session](bugs/sessions/bug-backdating-expired-a-live-session.md)
- [A wiped node replayed more than its heap held](bugs/store/bug-a-replay-overfilled-a-small-heap.md)
- [Locks were late when a server died as they fell due](bugs/sessions/bug-locks-were-late-when-a-server-died.md)
- [A lost rack's cleanups aborted each other](bugs/sessions/bug-a-racks-cleanups-aborted-each-other.md)
- [A late answer to a ping left a client no time to move](bugs/sessions/bug-a-late-answer-leaves-no-time-to-move.md)
- [`local start` took a node that had just stopped for running](bugs/operations/bug-local-start-missed-a-node-that-had-just-stopped.md)
- [One history got two verdicts](bugs/testing/bug-one-history-got-two-verdicts.md)
- [A server kept slices that it could not clean](bugs/sessions/bug-a-server-kept-slices-that-it-could-not-clean.md)
- [A client with a saved password could not write](bugs/clients/bug-a-saved-password-could-not-write.md)
- [The checker excused too much](bugs/testing/bug-the-checker-excused-too-much.md)
- [A short `chaos` run harmed nothing](bugs/testing/bug-chaos-harmed-nothing.md)
- [`status` believed the one node that was cut off](bugs/operations/bug-status-believed-a-cut-off-node.md)
- [Writes paused for over a second, because a new leader was cold](bugs/store/bug-a-new-leader-was-cold.md)
- [A store that refused a third of its commits slowed the clock](bugs/sessions/bug-refused-commits-slowed-the-clock.md)
- [A large cleanup overflows a small resolver](bugs/store/bug-a-large-cleanup-overflows-a-small-resolver.md)
- [Events after a reconnect waited for a ping](bugs/watches/bug-events-waited-for-a-ping.md)
- [An overload outlasted its cause](bugs/capacity/bug-overload-outlasts-its-cause.md)
- [A contended node's writes stalled after a zone was cut off](bugs/requests/bug-contended-writes-stalled-after-a-zone-cut.md)
- [A full FoundationDB stopped for good](bugs/store/bug-a-full-foundationdb-stopped-for-good.md)
- [A raised knob of FoundationDB stopped every server](bugs/store/bug-a-raised-knob-stopped-every-server.md)
- [A drain cut off writes, and said that it had answered all](bugs/requests/bug-a-drain-cut-off-a-write.md)
- [A hard limit read outside the budget](bugs/capacity/bug-a-hard-limit-read-outside-the-budget.md)
- [An import refused the sound files of a ZooKeeper with another character set](bugs/migration/bug-import-refused-another-character-set.md)
- [Old events came again at every reconnect](bugs/watches/bug-old-events-came-again-at-every-reconnect.md)
- [A stall after a slow handshake ended a list of watches](bugs/watches/bug-a-stall-after-a-slow-handshake-ended-a-list.md)
- [Sessions that keep ending starve the writes to their nodes' parent](bugs/requests/bug-ending-sessions-starve-a-parents-writes.md)
- [An export depended on the settings of ZooKeeper's library](bugs/migration/bug-an-export-depended-on-the-librarys-settings.md)
- [A handshake that waited behind a flood of sockets kept a dead client's lock](bugs/sessions/bug-a-handshake-behind-a-flood-kept-a-lock.md)
- [A following import counted a quorum by an old list of members](bugs/migration/bug-import-counted-an-old-list-of-members.md)
- [A node took up a certificate that was good only for a client](bugs/security/bug-a-node-took-up-a-clients-certificate.md)
- [An abandoned handshake expired a live session](bugs/sessions/bug-an-abandoned-handshake-expired-a-live-session.md)
- [The Go client got an unknown error after a lost answer](bugs/clients/bug-go-client-got-an-unknown-error.md)
- [Listers of a huge directory were hung up on](bugs/capacity/bug-listers-were-hung-up-on.md)
- [A cache that restarted was refused its watches](bugs/watches/bug-a-restarted-cache-was-refused-its-watches.md)
- [A tally ended a list before the watch of a saved event](bugs/watches/bug-a-tally-ended-a-list-before-a-saved-event.md)
- [A stalled store fired spent watches](bugs/watches/bug-a-stalled-store-fired-spent-watches.md)
- [A late handshake dropped a live client's watches](bugs/watches/bug-a-late-handshake-dropped-live-watches.md)
- [A heartbeat that waited for the one before it kept a dead client's lock](bugs/sessions/bug-a-heartbeat-waited-for-the-one-before.md)
- [A read was hedged only once](bugs/store/bug-a-read-was-hedged-only-once.md)
- [A persistent watch misses changes after a load](bugs/watches/bug-a-load-brings-no-persistent-watches.md)
- [A fixed password held up a stock client's writes](bugs/clients/bug-a-fixed-password-held-up-writes.md)
- [A client with SASL and many watches was never served again](bugs/watches/bug-a-login-waited-for-the-watches.md)
- [Several C clients lost their batches together](bugs/clients/bug-c-writers-lost-their-batches.md)
- [A forfeit that committed late left no copy of a partition](bugs/store/bug-a-late-forfeit-voided-every-copy.md)
- [A stale note stopped a lone node, with the wrong reason](bugs/store/bug-a-stale-note-stopped-a-lone-node.md)
- [A node with writes that were given up stopped without saying what to do](bugs/store/bug-a-forced-log-broke-an-invariant.md)
- [A server of 0.2 keeps dead clients' locks on slow disks](bugs/sessions/bug-an-old-server-keeps-locks-on-slow-disks.md)
- [A cleanup in many small steps is late on slow disks](bugs/sessions/bug-a-cleanup-in-small-steps-is-late.md)
- [An isolated server is slow to hang up](bugs/sessions/bug-an-isolated-server-is-slow-to-hang-up.md)
- [A zone that was cut off kept its clients](bugs/sessions/bug-a-cut-off-zone-kept-its-clients.md)
- [A new local cluster refused an import](bugs/migration/bug-a-new-cluster-refused-an-import.md)
- [kazoo and the C client stalled over TLS](bugs/clients/bug-kazoo-and-c-stalled-over-tls.md)
- [A refused multi killed the C client](bugs/clients/bug-a-refused-multi-killed-the-c-client.md)
- [A refused multi ended ClickHouse's session](bugs/clients/bug-a-refused-multi-ended-clickhouses-session.md)
- [A write took effect behind one that had thrown](bugs/requests/bug-a-write-landed-behind-one-that-threw.md)
- [A slow login ended the C client](bugs/clients/bug-a-slow-login-ended-the-c-client.md)
- [A full store killed old clients](bugs/clients/bug-a-full-store-killed-old-clients.md)
- [Many addresses keep a client out on slow disks](bugs/sessions/bug-many-addresses-keep-a-client-out-on-slow-disks.md)
- [A lagging server dates a handshake late](bugs/sessions/bug-a-lagging-server-dates-a-handshake-late.md)
- [Long paths go late on FoundationDB](bugs/sessions/bug-long-paths-go-late-on-foundationdb.md)
- [An import lost the children of a node that was made again during a snapshot](bugs/migration/bug-import-lost-the-children-of-a-recreated-node.md)
- [An import died on an ACL that was newer than the snapshot's table](bugs/migration/bug-import-died-on-an-acl-newer-than-its-table.md)
- [A reconnect waited behind its own list of watches](bugs/watches/bug-a-reconnect-waited-behind-its-own-list.md)
- [A paused server stopped kazoo in its login](bugs/clients/bug-a-paused-server-stopped-kazoo-in-its-login.md)
- [A following import cut over beside a ZooKeeper that had been started again](bugs/migration/bug-a-cut-over-beside-a-restarted-zookeeper.md)
- [An interrupted removal kept a local cluster down](bugs/operations/bug-an-interrupted-removal-kept-a-local-cluster-down.md)
- [A drain lost replies on a narrow link](bugs/requests/bug-a-drain-lost-replies-on-a-narrow-link.md)
- [The last server's drain expired live sessions](bugs/sessions/bug-the-last-drain-expired-live-sessions.md)
- [An import took half a multi](bugs/migration/bug-import-took-half-a-multi.md)
- [One C client lost its batch, on an idle cluster](bugs/clients/bug-a-lone-c-client-lost-its-batch.md)
- [One multi for a herd filled the heap](bugs/capacity/bug-one-multi-for-a-herd-filled-the-heap.md)
- [A login between two pieces of a list made an event late](bugs/watches/bug-a-login-between-two-pieces-made-an-event-late.md)
- [Three new seeds fail](bugs/testing/bug-three-new-seeds-fail.md)
- [A store node stayed behind](bugs/store/bug-a-store-node-stayed-behind.md)
- [A container is late on slow disks](bugs/sessions/bug-a-container-is-late-on-slow-disks.md)
- [The last testers, and the checks of the final code](experiments/third-round-last-testers.md)
- [A stalled client was taken to have no list of watches](bugs/watches/bug-a-stalled-client-was-taken-to-have-no-list.md)

## The fourth round

It began with the known issues of version 0.3. Each was fixed, most often by deleting a mechanism, or became a stated limit.

**On the wire, no stranger than ZooKeeper**
- [Pings and calls are answered in the order of asking](decisions/clients/answers-in-the-order-of-asking.md)
- [A served call is a heartbeat](decisions/sessions/a-served-call-is-a-heartbeat.md), so the C client is sent no padding
- [A saved password gets no exception](decisions/clients/no-exception-for-saved-passwords.md)
- [No room is a system error](decisions/clients/no-room-is-a-system-error.md), which every client survives

**Watches across a reconnect**
- [Where a list of watches ends](decisions/watches/where-a-list-of-watches-ends.md), by what the stock clients send and not by time
- [What the socket shows of events that have arrived](decisions/watches/events-that-have-arrived.md), so that a planned move repeats none
- [A close needs the client's word](decisions/watches/a-close-needs-the-clients-word.md), and where no client can give it
- [A close needs a prompt return](decisions/watches/a-close-needs-a-prompt-return.md), or a proxy may have made it
- [One horizon for the events that are kept](decisions/watches/one-horizon-for-events.md), in place of three forms and two budgets
- [A long list of watches in eleven trips](decisions/watches/a-long-list-in-eleven-trips.md)
- [Polling the log while watches are redirected](decisions/watches/polling-while-redirecting.md), so that 10,000 of them hold up no reply
- [A refused watch had an old zxid](bugs/watches/bug-a-refused-watch-had-an-old-zxid.md)
- [The rest of an old list ended a new one](bugs/watches/bug-the-rest-of-an-old-list-ended-a-new-one.md), and what else the stock clients were put through
- [What a list of watches cannot show](decisions/watches/what-a-list-of-watches-cannot-show.md): a piece that is surely old, and three pairs of clients that look alike

**Sessions and time**
- [An early answer to a resumption](decisions/sessions/an-early-answer-to-a-resumption.md), while its commit is under way
- [Settled by the reconnect](decisions/sessions/settled-by-the-reconnect.md): why only a third attempt is answered early
- [A resumption in two syncs](decisions/sessions/a-resumption-in-two-syncs.md), so that a client too busy to ping can write
- [A lease ends in versions too](decisions/sessions/a-lease-in-versions.md), which shows a store that was set back
- [Long TTLs by monotonic time](decisions/sessions/long-ttls-by-monotonic-time.md)
- [Deadlines hold within a capacity](decisions/sessions/deadlines-within-a-capacity.md)
- [Seeds without marks](decisions/testing/seeds-without-marks.md): what the failing seeds were, and a second reading of the checker
- [What new seeds found in 0.4](experiments/what-new-seeds-found-in-0.4.md), and the planted defects that nothing caught
- [A busy server's share of a rack was ended twice](bugs/sessions/bug-a-busy-server-was-taken-over.md)

**Defaults and commands that are safe without options**
- [Moving sessions on command](decisions/sessions/moving-sessions-on-command.md), since some clients cannot take a reconnect
- [Saying what is missing](decisions/operations/missing-servers.md): a roster of servers, followers that count the store, and a page that says when it is stale
- [A rehearsal must say that it is one](decisions/migration/rehearsals-say-so.md)
- [Restoring above what was lost](decisions/recovery/restoring-above-what-was-lost.md): the jump in zxids and in counters
- [Quotas are counted before a store opens](decisions/capacity/quotas-before-the-opening.md), by whoever loads it
- [No client before the rules](decisions/security/no-client-before-the-rules.md), and three commands that said the wrong thing
- [One ceiling for all restores](decisions/recovery/one-ceiling-for-all-restores.md): why no order of restores takes a zxid back
- [A stream of changes](decisions/recovery/a-stream-of-changes.md): what it costs on and off, its backlog, and an archive's files
- [A standby](decisions/recovery/a-standby.md): why two clusters never serve or grant one lock, and what one standby can carry
- [Undoing a mistake](decisions/recovery/undoing-a-mistake.md): which deletions come back, and why a restore keeps no record of its progress
- [Commands for large trees](decisions/operations/commands-for-large-trees.md): one ordered walk for every verb, and batches that need no others
- [Breaking the tree commands](experiments/breaking-the-tree-commands.md): a copied queue that took no more jobs, and what held
- [Breaking the archive](experiments/breaking-the-archive.md): recorded clients, a lost value, and a mistyped directory
- [Keeping up with the stream](decisions/recovery/keeping-up.md): readers that threw away nine tenths of what they read
- [A standby overlaps its commits](decisions/recovery/a-standby-overlaps-its-commits.md): one sync for every 8,192 changes, and the CPU that is left
- [A standby waited for its own loop](decisions/recovery/a-standby-waited-for-its-own-loop.md): two threads that took turns, and an archiver that compresses side by side
- [Breaking the standby](experiments/breaking-the-standby.md): recorded clients through promotions, and a lock that two in a row granted twice
- [Breaking the features together](experiments/breaking-the-features-together.md): a refused multi that kazoo took for done, and rules that came after the first clients
- [A tree has a name](decisions/recovery/a-tree-has-a-name.md): restores from different directories, and an archiver at the wrong cluster
- [Changes written ahead](decisions/recovery/changes-written-ahead.md), so that the archive has values that fit a transaction only once
- [A second look at the operator's commands](experiments/testing-the-operators-commands.md): old backups, two restores, and shared files
- [Limits for tenants](decisions/capacity/limits-for-tenants.md), [taking a lock away](decisions/sessions/taking-a-lock-away.md), and [a full store that still coordinates](decisions/capacity/a-full-store-still-coordinates.md)
- [Breaking the operator's tools](experiments/breaking-the-operators-tools.md): a lock that could not be released, and a disk that stayed full
- [The id of an imported session is its key](decisions/security/session-ids-are-keys.md)
- [Files as people type them, and settings that do nothing](decisions/operations/files-as-people-type-them.md)

**The store**
- [A store node never caught up](bugs/store/bug-a-store-node-never-caught-up.md) under heavy writes

**Measuring and speed**
- [Finding the rate that holds](decisions/testing/finding-the-rate.md), [a cheaper load generator](decisions/testing/a-cheaper-generator.md), and [counting what a request costs](decisions/testing/counting-costs.md)
- [The first cuts in the request path](decisions/requests/first-cuts-in-the-request-path.md), and what each gained
- [A lease is a few numbers](decisions/sessions/a-lease-of-numbers.md), [fewer scans of the heartbeats](decisions/sessions/fewer-scans-of-the-heartbeats.md), [a rack at an even pace](decisions/sessions/a-rack-at-an-even-pace.md), and [why long paths went late](bugs/sessions/bug-long-paths-were-walked-by-the-character.md)
- [A flat connection](decisions/requests/a-flat-connection.md), and [an ACL that is judged in its stored bytes](decisions/requests/judging-an-acl-in-place.md)
- [Watches off the common path](decisions/watches/watches-off-the-common-path.md), and events that leave only numbers behind
- [A server's turns, threads and collector](experiments/turns-threads-and-collectors.md), which led to [a longer beat](decisions/requests/a-longer-beat.md) and [huge pages for the heap](decisions/requests/huge-pages-for-the-heap.md)
- [Tracing a write](measurements/tracing-a-write.md), and taking turns in step
- [The redesign on separate machines](measurements/the-redesign-on-separate-machines.md)
- [Four times the machines](measurements/four-times-the-machines.md)
- [What the redesign gained](measurements/what-the-redesign-gained.md): half the CPU, and a third more writes
- [Twice the rate](measurements/twice-the-rate.md): where each goal stands, and where the rest goes
- [The results of version 0.4](measurements/results-of-version-0.4.md): each goal beside its figure
- [What makes the tail](measurements/what-makes-the-tail.md), and why no thread is pinned
- [Cores of their own for the relays](decisions/requests/cores-for-relays.md), which led to cores for each server and to short time slices
- [A server waits for memory, and for TCP](decisions/requests/waiting-for-memory.md): a ledger, switches that show one microsecond, and three small gains
- [Timing many kinds of work](measurements/time-wide.md), beside 0.3 and ZooKeeper; TLS goes past Netty, and large nodes are read once
- [Every operation beside ZooKeeper](decisions/testing/the-survey.md), with ClickHouse's load and the operator's commands; [counting descendants](decisions/requests/counting-descendants.md)
- [One process for both roles](decisions/operations/one-process-for-both-roles.md)
- [Raising a tree of 0.2 when it is opened](decisions/operations/raising-an-old-tree.md)
- [One receipt for a transaction](decisions/requests/one-receipt-for-a-transaction.md), and what else a write asks of the store; [one read for a turn](decisions/requests/one-read-for-a-turn.md), and which writes are slow
- [A path is looked up once](decisions/requests/a-path-is-looked-up-once.md), with large values and wide directories; and [keeping a storm's owner busy](decisions/requests/keeping-an-owner-busy.md)
- [A write's first attempt is plain](decisions/requests/a-plain-first-attempt.md), why writes are tried again, and what the store could be spared
- [A mirror of the tree in each server](experiments/a-mirror-of-the-tree.md), a path not taken

## The bugs of version 0.4

[One page](bugs/the-bugs-of-0.4.md) says how they were found, and where each stands.

**The standby, the archive and undo**
- [A dead archiver lost history](bugs/recovery/bug-a-dead-archiver-lost-history.md)
- [A fork discarded the archive's backlog](bugs/recovery/bug-a-fork-discarded-the-archives-backlog.md)
- [Replacing a node filled the healthy ones](bugs/store/bug-a-move-filled-healthy-nodes.md)
- [A neighbour on FoundationDB blocked a promotion, and nothing said so beforehand](bugs/recovery/bug-a-neighbour-blocked-a-promotion-unseen.md)
- [A planned promotion ended every session, and a forced one left places in queues](bugs/recovery/bug-a-promotion-ended-every-session.md)
- [A standby copied a busy primary for ever](bugs/recovery/bug-a-standby-copied-a-busy-primary-for-ever.md)
- [Three seconds of a wrong clock ruined an archive](bugs/recovery/bug-a-wrong-clock-ruined-the-archive.md)
- [An undo gave lost numbers again](bugs/recovery/bug-an-undo-gave-lost-numbers-again.md)
- [An undo left out a job whose name was taken](bugs/recovery/bug-an-undo-left-out-a-job-whose-name-was-taken.md)
- [Clocks that were set together spoiled the archive](bugs/recovery/bug-clocks-that-were-set-together-spoiled-the-archive.md)
- [A forced promotion went ahead while changes still arrived](bugs/recovery/bug-forced-promotion-beside-a-live-primary.md)
- [Listeners stretched a planned promotion](bugs/recovery/bug-listeners-stretched-a-promotion.md)
- [A promotion stopped the primary, and then could not finish](bugs/recovery/bug-promotion-leaves-no-cluster-serving.md)
- [A promotion gave out names and zxids that had been given before](bugs/recovery/bug-promotion-sets-names-back.md)
- [A promotion went wrong next to a force, or to another promotion](bugs/recovery/bug-promotions-beside-a-force.md)
- [The standby and the archive did not notice a fork of history](bugs/recovery/bug-readers-miss-a-fork.md)
- [Sets filled FoundationDB for good](bugs/store/bug-sets-filled-foundationdb.md)
- [Slow syncs filled the order log, and all service stopped](bugs/store/bug-slow-syncs-filled-the-order-log.md)
- [A standby filled up in plain use, or was blocked by a stray key](bugs/recovery/bug-standby-fills-up-or-is-blocked.md)
- [A standby that was interrupted skipped acknowledged writes](bugs/recovery/bug-standby-skips-writes.md)
- [The archive trusted a clock that it shared with a server](bugs/recovery/bug-the-archive-trusted-a-shared-clock.md)
- [An undo confused the nodes of one path, and had containers deleted](bugs/recovery/bug-undo-confuses-the-nodes-of-a-path.md)

**The store**
- [A batch for every commit stopped FoundationDB](bugs/store/bug-a-batch-for-every-commit-stopped-foundationdb.md)
- [One flipped bit and a force gave an empty tree](bugs/store/bug-a-force-served-an-empty-tree.md)
- [`force-rejoin` left transactions half done](bugs/store/bug-a-force-tore-transactions.md)
- [On a lone node's old disk, a client kept a session whose lock was gone](bugs/recovery/bug-a-lone-nodes-old-disk-kept-sessions.md)
- [A store node did not start on a volume of its own](bugs/store/bug-a-node-did-not-start-on-a-new-volume.md)
- [A voter with little memory stopped all writes when it led](bugs/store/bug-a-small-voter-stopped-all-writes.md)
- [A stopped server crashed in FoundationDB's client](bugs/store/bug-a-stopped-server-crashed-in-foundationdbs-client.md)
- [A stopping leader found nobody good enough to succeed it](bugs/store/bug-a-stopping-leader-found-no-successor.md)
- [A tail missed markers](bugs/store/bug-a-tail-missed-markers.md)
- [A client's data passed for a record of the order log](bugs/store/bug-client-data-passed-for-an-order-record.md)
- [Damage could gather unseen on every copy](bugs/store/bug-damage-gathered-on-every-copy.md)
- [`force-rejoin` gave up a node that was only paused](bugs/store/bug-force-rejoin-gave-up-a-paused-node.md)
- [`force-rejoin` set zxids and names back, and nobody noticed](bugs/recovery/bug-force-rejoin-set-zxids-back.md)
- [Large writes passed FoundationDB's throttle, and dead clients' locks stayed](bugs/store/bug-large-writes-passed-foundationdbs-throttle.md)
- [The store counted on a node whose disk hung](bugs/store/bug-the-store-counted-on-a-hung-disk.md)

**Backup, restore, import and export**
- [A backup did not fit a store of the same size](bugs/recovery/bug-a-backup-did-not-fit-its-own-store.md)
- [A backup replaced a newer one](bugs/recovery/bug-a-backup-replaced-a-newer-one.md)
- [A load left old quotas and bans in force, and dropped a new ban](bugs/recovery/bug-a-load-left-old-quotas-and-bans.md)
- [A loaded TTL node went early](bugs/recovery/bug-a-loaded-ttl-node-went-early.md)
- [A margin took names past an int](bugs/recovery/bug-a-margin-took-names-past-an-int.md)
- [A planned move hid a node that came and went](bugs/migration/bug-a-move-hid-a-node-that-came-and-went.md)
- [A paused import cut over without acknowledged writes](bugs/migration/bug-a-paused-import-missed-writes.md)
- [An export or a planned move took a paused server for stopped](bugs/migration/bug-a-paused-server-is-taken-for-stopped.md)
- [A planned move doubled a limit on sessions](bugs/migration/bug-a-planned-move-doubled-a-limit-on-sessions.md)
- [A prompt restore gave a held lock to another](bugs/recovery/bug-a-prompt-restore-gave-a-held-lock-away.md)
- [After a load, a reply passed a list of watches](bugs/watches/bug-a-reply-passed-a-list-after-a-load.md)
- [An export gave a lock two holders](bugs/migration/bug-an-export-gave-a-lock-two-holders.md)
- [An import deleted the TTL nodes of ZooKeeper 3.5.3](bugs/migration/bug-an-import-deleted-old-ttl-nodes.md)
- [An import did not count the nodes](bugs/migration/bug-an-import-did-not-count-the-nodes.md)
- [An import followed a log that ZooKeeper had abandoned](bugs/migration/bug-an-import-followed-an-abandoned-log.md)
- [An imported session could be taken by its id](bugs/security/bug-an-imported-session-could-be-taken-by-its-id.md)
- [An incomplete import refused a zeroed log](bugs/migration/bug-an-incomplete-import-refused-a-zeroed-log.md)
- [Names repeated, or zxids went back, after a restore](bugs/recovery/bug-names-repeated-after-a-second-restore.md)
- [Sessions aged in a paused load](bugs/recovery/bug-sessions-aged-in-a-paused-load.md)
- [Status advised a restore when it merely could not ask](bugs/recovery/bug-status-advised-a-restore-of-a-sound-store.md)
- [Strangers could wipe the audit log, and read hidden names in the metrics](bugs/security/bug-strangers-wiped-the-audit-log-and-read-hidden-names.md)

**Events**
- [A close passed for a receipt of events](bugs/watches/bug-a-close-passed-for-a-receipt.md)
- [A drain dropped a list of watches](bugs/watches/bug-a-drain-dropped-a-list-of-watches.md)
- [A drain left a recipe of kazoo deaf](bugs/clients/bug-a-drain-left-a-kazoo-recipe-deaf.md)
- [A drain stopped kazoo in its login](bugs/clients/bug-a-drain-stopped-kazoo-in-its-login.md)
- [A listener of a fast stream expired at its next reconnect](bugs/watches/bug-a-fast-listener-expired.md)
- [An expiry for a gap gave a lock two holders](bugs/watches/bug-a-gap-gave-a-lock-two-holders.md)
- [A guess ended a list of watches](bugs/watches/bug-a-guess-ended-a-list-of-watches.md)
- [A login behind the list of watches missed an event](bugs/watches/bug-a-login-behind-the-list-missed-an-event.md)
- [A long ACL passed for a lost event](bugs/watches/bug-a-long-acl-passed-for-a-lost-event.md)
- [A stranger's receipt went too soon](bugs/watches/bug-a-strangers-receipt-went-too-soon.md)
- [A watch that was set again got a later change's event](bugs/watches/bug-a-watch-set-again-got-a-later-event.md)
- [An event came for a watch that was never set](bugs/watches/bug-an-event-came-for-a-watch-that-was-never-set.md)
- [Eight watchers made a multi too large, and nine did not](bugs/watches/bug-eight-watchers-refused-a-multi.md)
- [Node.js was answered out of turn](bugs/clients/bug-node-was-answered-out-of-turn.md)
- [Sessions were served across a gap in their events](bugs/watches/bug-sessions-were-served-across-a-gap.md)
- [Time passed for a receipt of events](bugs/watches/bug-time-passed-for-a-receipt.md)
- [Whole lists of watches were doubted](bugs/watches/bug-whole-lists-were-doubted.md)

**Sessions and locks**
- [A client was told "expired" before its nodes were gone](bugs/sessions/bug-a-client-was-told-expired-before-its-nodes-were-gone.md)
- [A close behind a call was dropped](bugs/sessions/bug-a-close-behind-a-call-was-dropped.md)
- [A compaction closed a connection that had just resumed](bugs/sessions/bug-a-compaction-closed-a-new-connection.md)
- [A full port expired live clients](bugs/sessions/bug-a-full-port-expired-live-clients.md)
- [A lock waited behind heavy leftovers](bugs/sessions/bug-a-lock-waited-behind-heavy-leftovers.md)
- [A moving client gets less than its rate](bugs/capacity/bug-a-moving-client-gets-less-than-its-rate.md)
- [A paused client kept its lock during a batch](bugs/sessions/bug-a-paused-client-kept-its-lock-during-a-batch.md)
- [A server kept clients that it could not keep alive](bugs/sessions/bug-a-server-kept-clients-that-it-could-not-keep-alive.md)
- [A session outlived the history that its client had seen](bugs/recovery/bug-a-session-outlives-lost-history.md)
- [A waiter took a lock with the node of a session that it had given up](bugs/sessions/bug-a-waiter-took-a-lock-with-its-old-node.md)
- [A write of a session that a loss had ended committed afterwards](bugs/recovery/bug-an-ended-sessions-write-committed-after-a-loss.md)
- [An outage drove Node.js and Go to a paused server](bugs/sessions/bug-an-outage-drove-clients-to-a-paused-server.md)
- [Limits held up releases, and evicted sessions that could stay](bugs/capacity/bug-limits-held-up-releases-and-evicted-old-sessions.md)
- [Dead clients' locks stayed while most calls failed](bugs/sessions/bug-locks-stayed-while-most-calls-failed.md)
- [New ACLs kept locks on slow disks, and containers went late](bugs/sessions/bug-new-acls-kept-locks-on-slow-disks.md)
- [One slow server kept dead clients' locks](bugs/sessions/bug-one-slow-server-kept-locks.md)

**The tree, its guards and the tools**
- [A container went without its grace](bugs/sessions/bug-a-container-went-without-its-grace.md)
- [A primary that was only cut off served on](bugs/recovery/bug-a-cut-off-primary-serves-on.md)
- [A dead shard held up bystanders](bugs/requests/bug-a-dead-shard-held-up-bystanders.md)
- [A knob that no client can see stopped every server](bugs/store/bug-a-hidden-knob-stopped-every-server.md)
- [A local proxy opened the console to everybody](bugs/security/bug-a-local-proxy-opened-the-console.md)
- [A count that outlasted its version missed writes](bugs/requests/bug-a-long-count-missed-writes.md)
- [One write with a long quota path stopped a server](bugs/capacity/bug-a-long-quota-path-stopped-a-server.md)
- [A new quota did not count the writes just ahead of it](bugs/capacity/bug-a-new-quota-missed-its-own-transaction.md)
- [A place in a queue waited for the embargo](bugs/recovery/bug-a-place-in-a-queue-waited-for-the-embargo.md)
- [A proxy took the welcome of a client that had given up](bugs/sessions/bug-a-proxy-took-an-abandoned-welcome.md)
- [A new session's first write is answered at once](decisions/sessions/a-first-write-is-answered-at-once.md)
- [A lull tells a silent owner's library, and its xids do not](decisions/sessions/a-lull-tells-clients-apart.md)
- [An event need not wait for a ping, unless its client owns an ephemeral](decisions/watches/an-event-need-not-wait-for-a-ping.md)
- [A quota was set on a glimpse of its subtree, which could freeze a loop](bugs/capacity/bug-a-quota-was-set-on-a-glimpse-of-its-subtree.md)
- [A client could pass for a node if the two authorities were related](bugs/security/bug-a-related-authority-passed-the-guard.md)
- [A renewal made a new authority, and locked the clients out](bugs/security/bug-a-renewal-made-a-new-authority.md)
- [A listener that was sent on never caught up](bugs/watches/bug-a-replay-never-caught-up.md)
- [A store that was set back needed an option](bugs/recovery/bug-a-set-back-store-needed-an-option.md)
- [A node that had missed the deletes kept an empty store full](bugs/capacity/bug-a-stale-node-kept-an-empty-store-full.md)
- [A walk of the tree threw at a node that was being deleted](bugs/operations/bug-a-walk-meets-half-a-node.md)
- [A claim of unknown outcome left its slice unscanned](bugs/sessions/bug-a-won-claim-left-its-slice-unscanned.md)
- [A write behind an abandoned handshake for a new session landed late](bugs/sessions/bug-a-write-behind-a-new-handshake-landed-late.md)
- [A wrong password used up a user's rates](bugs/security/bug-a-wrong-password-used-up-a-rate.md)
- [An early answer to a resumption promised too little](bugs/sessions/bug-an-early-answer-promised-too-little.md)
- [Concurrent writers passed a hard quota, and racing sets were miscounted](bugs/capacity/bug-concurrent-writers-passed-a-hard-quota.md)
- [`config` passed two values as one](bugs/operations/bug-config-passed-two-values-as-one.md)
- [Each kind of loss had its own margin of names](bugs/recovery/bug-each-loss-had-its-own-margin.md)
- [Idle connections made probes fail](bugs/operations/bug-idle-connections-failed-the-probes.md)
- [Versions of lost history were given out again](bugs/recovery/bug-lost-versions-came-again.md)
- [Node.js waited a timeout for its first reply](bugs/clients/bug-node-waited-for-its-first-reply.md)
- [Go got a spent watch's event again if its first connection had had no reply](bugs/watches/bug-go-went-unmarked.md)
- [Two kinds of expiry had no slack](decisions/sessions/slack-for-two-expiries.md)
- [A Node.js lock holder was cut off in the middle of a frame](bugs/clients/bug-node-was-cut-off-in-mid-frame.md)
- [One multi exhausted a server's heap, and any exception stopped it](bugs/capacity/bug-one-multi-exhausted-the-heap.md)
- [A server was ready beside a dead shard](bugs/operations/bug-ready-beside-a-dead-shard.md)
- [Resumptions waited behind new sockets, or found no descriptor](bugs/sessions/bug-resumptions-waited-behind-new-sockets.md)
- [Telegraf dropped all of mntr](bugs/operations/bug-telegraf-dropped-all-of-mntr.md)
- [The audit log missed expiries](bugs/security/bug-the-audit-log-missed-expiries.md)
- [The console said what it did not know](bugs/operations/bug-the-console-said-what-it-did-not-know.md)
- [The guides could neither empty a full store nor go back to 0.3](bugs/operations/bug-two-ways-out-did-not-work.md)
- [Work under way exhausted a small heap](bugs/capacity/bug-work-under-way-exhausted-a-small-heap.md)

**From the last testers and fixes**
- [A promotion deleted an unused container](bugs/recovery/bug-a-promotion-deleted-an-unused-container.md)
- [A stalled proxy gave a Curator lock two holders, and the guard against that hung clients](bugs/sessions/bug-a-stalled-proxy-gave-a-lock-two-holders.md)
- [A guess dropped a list of watches](bugs/watches/bug-a-guess-dropped-a-list-of-watches.md)
- [Abandoned requests make probes fail](bugs/operations/bug-abandoned-requests-fail-the-probes.md)
- [An ACL's version came again after an undo and a loss](bugs/recovery/bug-an-acl-version-came-again-after-an-undo.md)
- [Lost certificates stopped a promotion](bugs/recovery/bug-lost-certificates-stopped-a-promotion.md)
- [A full backlog refused a new lock's parents](bugs/recovery/bug-a-full-backlog-refused-a-locks-parents.md)
- [A new quota missed writes that were under way](bugs/capacity/bug-a-new-quota-misses-writes-under-way.md)
- [A slow listener learns too late that its server has gone](bugs/watches/bug-a-slow-listener-learns-late-of-a-close.md)
- [Old copies under all nodes went unnoticed](bugs/recovery/bug-old-copies-under-all-nodes-went-unnoticed.md)
- [Slow disks sent healthy listeners on](bugs/watches/bug-slow-disks-send-listeners-on.md)
- [A lead of quotas, and a server's own zone](decisions/capacity/leads-and-unfinished-attempts.md)

**Tests, checkers and attempts to break the fixes**
- [A hidden deletion shows nothing at a reconnect](decisions/watches/a-hidden-deletion-shows-nothing.md)
- [A second reading of the tests of 0.5](decisions/testing/a-second-reading-of-the-tests-of-0.5.md)
- [A third reading of the tests of 0.5](decisions/testing/a-third-reading-of-the-tests-of-0.5.md)
- [An evicted holder is only suspended before its lock passes on](decisions/sessions/an-evicted-holder-is-only-suspended.md)
- [Checkers with fewer excuses](decisions/testing/checkers-with-fewer-excuses.md)
- [Tests that demanded the fault](decisions/testing/tests-that-demanded-the-fault.md)
- [What no import or archive can know](decisions/recovery/what-no-import-or-archive-can-know.md)
- [What no server can tell of events](decisions/watches/what-no-server-can-tell-of-events.md)
- [What no server can tell of sessions](decisions/sessions/what-no-server-can-tell-of-sessions.md)
- [What the checks still excuse](decisions/testing/what-the-checks-still-excuse.md)

## The decisions of version 0.6

- [Four modules in place of one](decisions/architecture/four-modules.md), with the classes' old and new names
- [Serving, apart from arriving and leaving](decisions/architecture/serving-apart-from-arriving-and-leaving.md)
- [A connection's state machine](decisions/sessions/a-connections-state-machine.md)
- [Resuming watches as a state machine](decisions/watches/resuming-as-a-state-machine.md), and a test of every small case
- [Small transactions and periodic jobs](decisions/architecture/small-transactions-and-periodic-jobs.md)
- [The leader's own costs at a million writes a second](decisions/store/the-leaders-own-costs.md)
- [The leader's threads](decisions/store/the-leaders-threads.md): polls and verdicts off the main thread
- [A budget of bundles](decisions/store/a-budget-of-bundles.md): sends that do not grow with the servers
- [Writing less, and returning sooner](decisions/store/writing-less-and-returning-sooner.md): the store's files, and a missed goal
- [HTTP on Netty's codec](decisions/architecture/http-on-nettys-codec.md), in place of a relay to the JDK's server
- [A quiet host, and a floor](decisions/testing/a-quiet-host-and-a-floor.md): measuring so that a gain can be seen; [a generator with fewer copies](decisions/testing/a-generator-with-fewer-copies.md); and [one that misses the cache less](decisions/testing/a-generator-that-misses-less.md)
- [Encoding in place](decisions/requests/encoding-in-place.md), and what a transaction as bytes could save
- [Admission over a slow store](decisions/capacity/admission-over-a-slow-store.md): a window shrinks only while that helps
- [One slow survivor stops nothing](decisions/store/one-slow-survivor.md)
- [The main job after the first changes](measurements/the-main-job-after-the-first-changes.md), which did not move it
- [The main job with one sync and cores of its own](measurements/the-main-job-with-own-cores.md), and its worst seconds
- [What the disk is asked for](decisions/store/what-the-disk-is-asked-for.md): a ledger, files that are used again, one slow disk, and the long stalls
- [The ledger of a write](decisions/requests/the-ledger-of-a-write.md): receipts without replies, reads without data, and why heartbeats stay
- [Pacing herds on a crowded loop](decisions/watches/pacing-herds.md)
- [ClickHouse Keeper's requests](decisions/clients/clickhouse-keepers-requests.md), and [listing with a cursor](decisions/clients/listing-with-a-cursor.md)
- [Subscribers beside their node](decisions/watches/subscribers-beside-their-node.md), and what each of a write's queries and conflicts is for
- [A few clients that wait](decisions/requests/a-few-clients-that-wait.md): visits between threads, no gathering, and reading ahead
- [What an event writes](decisions/watches/what-an-event-writes.md), and why its body is still stored twice
- [Rolling a cluster](decisions/operations/rolling-a-cluster.md): whether a node may stop, and how a client moves only once
- [A chart without a controller](decisions/operations/a-chart-without-a-controller.md), whose pods hold themselves
- [A required login](decisions/security/a-required-login.md), as one more hold at the gate
- [A manual by task](decisions/operations/a-manual-by-task.md), and [the figures that the earlier one held](measurements/figures-from-the-earlier-manual.md)
- [Clients find the servers](decisions/clients/clients-find-the-servers.md), by `/zookeeper/config` or behind a balancer
- [Backups in S3](decisions/recovery/backups-in-s3.md), and what keeps retention from deleting the last good one

## The bugs of version 0.5

- [Ephemerals outgrew a full store, and a replaced node could not catch up](bugs/capacity/bug-ephemerals-outgrew-a-full-store.md)
- [A crowd of sessions outgrows a full store](bugs/capacity/bug-a-crowd-of-sessions-outgrows-a-full-store.md)
- [The console named the wrong holder, and called a slow cluster healthy](bugs/operations/bug-the-console-named-the-wrong-holder.md)
- [A move copies the watch rows, and no load expires a live client](decisions/migration/a-move-copies-the-watch-rows.md)
- [Every cold start may be a rollback](decisions/recovery/every-cold-start-may-be-a-rollback.md), and a new session that expired at once
- [One cutover for restores, moves, imports and promotions](decisions/recovery/one-cutover.md), which did not make the code shorter
- [A copy leads its original](decisions/recovery/a-copy-leads-its-original.md) by half a year of zxids
- [Testing the servers of 0.6](experiments/testing-the-servers-of-0.6.md): tokens that went back, a compressed flood, and what held
- [A slow clock made a restore's margin negative](bugs/recovery/bug-a-slow-clock-made-the-margin-negative.md)
- [A move forgot a cold start](bugs/migration/bug-a-move-forgot-a-cold-start.md), so tokens went back
- [The archive missed the changes after a move, and a second fork](bugs/recovery/bug-the-archive-missed-a-move-and-a-second-fork.md)
- [An undo from a backup invented a node, and reported one that it had skipped](bugs/recovery/bug-an-undo-from-a-backup-invented-a-node.md)
- [A watch that was set again made a piece of a list look like its last](bugs/watches/bug-a-watch-set-again-ended-a-list.md)
- [A replay held back the shared feed](bugs/watches/bug-a-replay-held-back-the-shared-feed.md), and filled the heap near its end
- [C 3.4 was never answered once it had pinged](bugs/clients/bug-c-was-never-answered-once-it-had-pinged.md)
- [Trying to break the fixes of 0.6](experiments/trying-to-break-the-fixes-of-0-6.md) on real processes: what held, and what did not
- [Racing a few clients](experiments/racing-a-few-clients.md), and a slow delete that stopped its server
- [Two tests of resumption passed by luck](bugs/testing/bug-two-resumptions-were-lucky.md)
- [Two defects at the seams planted nothing](bugs/testing/bug-two-seam-defects-planted-nothing.md) once subscribers had moved
- [Following the new guides](experiments/following-the-new-guides.md): a forgotten slash, a wrong yes, and what held
