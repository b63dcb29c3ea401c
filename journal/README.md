# The journal

This journal records why Signalbox is built as it is. Each entry takes one decision, and tells the problem, the options
with their numbers, the choice, and what we guessed wrong. [ARCHITECTURE.md](../ARCHITECTURE.md) describes the system as it
is now; an entry describes it as it was on the entry's date. The line under its title says whether it is still current.

Four pages are the background to all the others:

- [The goals](goals.md) of the first two rounds, and which numbers we were given. Any other figure is one that we measured.
- [The prior art](prior-art.md): who has put ZooKeeper's protocol over a transactional store, and what we learned from them.
- [The starting design](starting-design.md), and where it proved wrong.
- [The words](words.md) that entries use.

The first round's entries were written as the work was done, and put into their present form a day later. Whatever they
say happened "after the round" was added then.

## The story

ZooKeeper passes every write through one leader, and so our user's ensemble stalls near 20,000 writes a second. They need 150,000,
with the same clients and with locks that they can trust. The plan was to put stateless protocol servers (*the layer*) in
front of a transactional key-value store that scales out. [Others had tried that](prior-art.md) over FoundationDB, and what we found in
their code was lost events, locks that outlive their owners, and a parent node on which all writers collide.

Our first version worked, but was slow wherever writers met: on hot keys it was thirty times slower than ZooKeeper. Most of
the first round went on removing those meetings, so that sets of one node no longer conflict, a herd of watchers costs a
writer one entry, and thousands of sequential creates share a transaction. Then the limit moved to the number of packets
and round trips between machines. Meanwhile a simulator, a checker of recorded histories and plain reading found
[the bugs](bugs.md), many of them in watches and sessions.

The first round ended at `c05ab9a`. It carried the 150,000 writes a second, but with a write p99 of 76 ms where the target
is 25, because every commit waited for the slowest of several Raft logs and every write went to the store three times.
[The second round](#the-second-round) changed those two things, and mended the faults that an independent check found. The
new store rides out a slow node, and grows and shrinks while it serves. Its commit was at first no quicker than the old one's, and became so only after
[we traced one](order-log.md#tracing-a-commit). On separate machines a write now takes [about 60% of the time that it did](results-of-version-0.2.md#as-the-rate-rises), but the latency target is still missed.

The third round only [fixed bugs](#the-bugs-of-version-02), and left 43 known issues. [The fourth](#the-fourth-round) began with those.
It also turned many failing tests into stated limits, which was a mistake. The fifth takes that back, and again only [fixes bugs](#the-bugs-of-version-04).

## The decisions that shaped the system

1. [The store contract](store-contract.md). The layer may use only what FoundationDB can also do, and a zxid is the store's
   own commit versionstamp.
2. [Replicas log the bytes, and one thin log orders them](order-log.md). No commit waits for a slow node, and
   [the layout can change](layout.md) while the store serves, and so can [the number of copies](changing-the-copies.md). It replaced [several Raft logs merged into one order](store-design.md).
3. [The order log has its own Raft](consensus.md). We first [took one from a library](raft-library.md), and had to work against its grain.
4. [A disk is not trusted after a restart](rejoin.md). A replica repairs its log from its peers before it may vote. But [a crash on a machine that stays up is only a pause](a-crash-is-a-pause.md).
5. [The key layout](key-layout.md). What changes for different reasons has different keys, so siblings never conflict.
6. [Exactly once, by receipts](exactly-once.md). Each write stores proof of itself, so the cure for any doubt is to send it again.
7. [Watches are durable subscriptions](watches.md). Firing a watch and setting it again write nothing, and a reconnect loses no event.
8. [One change feed for each event loop](feeds.md). One read tells a server that thousands of sessions are live and owed no event.
9. [Sessions age by the store's commits](time-and-expiry.md), so neither a wrong clock nor an outage expires anybody early.
10. [Sets of one node do not conflict](hot-keys.md). That took hot keys from 3,000 sets a second to over 250,000.
11. [Sequential creates go to one owner](sequential-storm.md), which commits them in groups.
12. [The whole system runs in a deterministic simulator](simulator.md), and defects are planted to show that it can fail.

## The first round's smaller decisions

**Measuring**
- [The main job, and how it is measured](main-job-and-target.md)
- [The baseline](baseline.md): the first complete version, beside ZooKeeper
- [Measuring overload, greed and memory](measuring-overload-and-memory.md) without flattering the result
- Every run of the first round, [on one machine](first-round-on-one-machine.md) and [on separate machines](first-round-on-separate-machines.md)

**The failures that bite at scale**
- [Losing a rack](rack-loss.md) of 3,000 sessions at once
- [A herd of wide listings](a-herd-of-wide-listings.md) after a lost rack, and where a herd's time goes
- [The herd](herd.md): 20,000 sessions watch one directory
- [A ping's answer waits for older events](pings-and-events.md): how a slow server broke *event-first*
- [Deep pipelines](deep-pipelines.md): one session has a thousand requests in flight
- Three trade-offs that we built both ways: [which writes to forward](forwarding.md),
  [when a watch counts as crowded](crowd-bound.md), and [one heartbeat for each session or for many](heartbeats.md)

**The rest of ZooKeeper's protocol**
- [Persistent and recursive watches](standing-watches.md)
- [Catching up a page at a time](catching-up.md) after a reconnect
- [Containers and TTL nodes](containers-and-ttl.md)
- [Access control](access-control.md), and [what TLS costs](tls.md)
- [What these features cost the main job](what-the-features-cost.md)

**The speed of the layer**, one bottleneck after another
- [The floor of a socket](the-floor-of-a-socket.md): why there is no io_uring, and no loop of our own
- [Warming up](warming-up.md) a cold JVM, and why the compiler stays busy
- [A server that is needed](a-needed-server.md) because the others are full
- [Waking an event loop less often](a-servers-beat.md)
- [Keeping the peak rate under overload](overload.md), and [hearing a client behind its own backlog](a-dead-clients-backlog.md)
- [Fewer round trips for a write](reading-ahead.md): one idea kept, and one built and removed
- On one machine: [cache misses](cold-memory.md), [one core that took all the interrupts](the-interrupted-core.md), and
  [why it stops near 50,000 writes a second](a-full-machine.md)
- On separate machines: [packets, bytes and the slowest machine](packets.md)

**The speed of the first store**
- [Its first bottlenecks on one machine](store-bottlenecks.md), and then [wake-ups, pages and files](store-wake-ups.md)
- [One thread for a round](one-thread-for-a-round.md), with fewer syncs and a compiled codec
- [Pages outside the heap](pages-outside-the-heap.md), and how a node's memory is shared
- [One sync for a commit](one-sync-for-a-commit.md), while the store is quiet
- [One sync at every rate](one-sync-at-every-rate.md): an entry is in a log only together with its sections
- [Five voters with three copies](five-voters-with-three-copies.md): one node down and one loss of power
- [The best-placed leader](the-best-placed-leader.md), across regions
- [Breaking the one sync and the five voters](breaking-the-one-sync.md): going back to three voters stopped the store
- [Breaking the new store](breaking-the-new-store.md): small nodes ran out of heap
- [Breaking the crash mark, the copies and the upgrade](breaking-the-mark-and-the-upgrade.md): a warm-up took every file descriptor
- [Rounds are paced by the load](rounds-by-the-load.md), and the resolver's table fits a cache
- [The resolver chains its writes in a ring](a-ring-of-writes.md)
- [A cheaper store](a-cheaper-store.md): one range of addresses, a quicker restart, and bounds on what waits
- [A hundred million znodes](a-hundred-million-znodes.md): 260 bytes for each, and what breaks at that size
- [What applying costs](what-applying-costs.md): ten misses for a run, and a flat profile
- [On separate machines](store-on-separate-machines.md): scaling out, failing over and slow disks
- [Fewer round trips in the Raft logs](pipelined-lanes.md)
- [Twice the nodes, 1.7 times the rate](scaling-the-store.md)

**FoundationDB**
- [The same layer on FoundationDB](foundationdb.md)
- [Packing its versionstamps into zxids](zxids-on-foundationdb.md)

**The evidence**
- [Every bug, and what found it](bugs.md), and [one wrong answer that was very likely the benchmark's](a-false-wrong-answer.md)
- [Checking the promises from outside](checking-the-promises.md), on real processes under faults
- [Checking the promises again](second-fault-check.md), on the second store and the new request path
- [Checking the promises on separate machines](closing-fault-check.md), under power losses, partitions and greedy clients
- [Checking the promises after the fourth round](fault-check-of-the-fourth-round.md), with large values, slow readers and an upgrade from 0.3
- [Trying to break the new servers](breaking-the-new-servers.md), with an exact model, stock clients and a second reading of the changed tests
- [Trying to break the shared receipt](breaking-the-shared-receipt.md), with commits in doubt, evictions, and busy clients on slow disks
- [Checking the promises before the release of 0.4](checking-the-promises-of-0.4.md), with bans, an archive and a promotion under faults
- [The closing review of the store](closing-review-of-the-store.md), which found writes lost while the voters change
- [Reading the servers once more](closing-review-of-the-layer.md): seven defects that the checkers had passed
- [Reading the import, the backup and the audit log](closing-review-of-migration.md): TTL nodes that went early, damage that passed, and a logged password
- [Closing the second round](closing-the-second-round.md): the last checks, and every goal beside what was measured
- [Checking the store](checking-the-store.md), and [each trap of its design with what would notice it](store-traps.md)
- [Comparing with a real ZooKeeper](comparing-with-zookeeper.md)
- [Stock clients, and other people's tests](other-peoples-tests.md)

**Running it**
- [Import and restore](import.md), and [a consistent backup while serving](backup.md)
- [Monitoring that costs a write nothing](monitoring.md)
- [Counting load only while somebody looks, and sizes by a walk](top-and-du.md)
- [Reloading settings at SIGHUP](reloading-settings.md)
- [Stopping a node](stopping-a-node.md) without the cost of a crash
- [The launcher](launcher.md): when it builds, and how much heap a node takes
- [A node's heap is sized in Java](sizing-the-heap-in-java.md), and the unit shows the notes of restores
- [A gate that answers in minutes](a-gate-in-minutes.md), and [planted defects that outlast a rewrite](defects-that-outlast-a-rewrite.md)
- [Following the runbooks](following-the-runbooks.md) without having seen the code
- [A second reading of the changed tests](a-second-reading-of-the-changed-tests.md), and why some are skipped
- [A cluster on one machine](local-cluster.md): finding its nodes, and cutting one off without root

## The second round

The new store is among [the shaping decisions](#the-decisions-that-shaped-the-system) above. These are the round's smaller ones.

**No lock outlives its dead owner**
- [Locks go first](locks-go-first.md), and no client can starve their cleanup
- [Cleanup reads within a budget](cleanup-budget.md), however long the paths that the dead leave behind
- [The expiry clock](expiry-clock.md) on a store that is slow or partly out
- [Stale frames](stale-frames.md): what a server finds when it has been away, and abandoned handshakes

**No one client stops the service**
- [Account once](account-once.md): one account for a connection, and one fair scheduler for a loop
- [Failures at the peak](failures-at-the-peak.md): what made them last, and lulls in a flood
- [The return of a store node](the-return-of-a-store-node.md): what a killed leader and a replay cost
- [Failures at full size](failures-at-full-size.md): what each fault costs, and reads that slowed a replay
- [A turn's reads are one batch](reads-in-one-batch.md), and each is executed once
- [Greedy clients](greedy-clients.md): one budget for memory, and a loop apart for large requests
- [Scans with a limit in bytes](byte-limits.md), so that a read is weighed before it is made
- [A full store](a-full-store.md) refuses only what grows
- [Watches that multiply](watches-that-multiply.md): a filter of fixed size, and an ACL stored once

**A quicker way for a request**
- [Five additions to the store contract](richer-contract.md), without a branch in the layer
- [Two trips for a write, and one for a read](two-trips.md), measured in virtual time
- [A session's requests overlap](overlapping-requests.md), and so do a storm's groups
- [One write path, in five stages](write-path.md): which fast paths earn their place
- [One kind of hold](one-kind-of-hold.md) between requests and cleanups, earliest due first
- [Catching up 10,000 watches](many-watches.md) without a look at each
- [The second round on one machine](second-round-on-one-machine.md): what became slower, and the goals missed
- [The results of version 0.2](results-of-version-0.2.md), on one machine and on many
- [The main job on separate machines](main-job-second-round.md), after the second design: each goal, and why most are missed
- [A limit for a lost rack that throttled the main job](listing-limit.md), found in the closing runs
- [Where a write's CPU goes](cpu-of-a-write.md), and the last run on one machine

**Growing, shrinking and upgrading**
- [Resizing, as an operator sees it](resizing-for-operators.md): what the commands wait for, and how the simulator resizes
- [Shedding sessions](shedding.md) from a server that is crowded, starved or cut off
- [Pinning the stored bytes](stored-format.md), and marking a store with their version
- [Upgrading one node at a time](upgrading.md), with one format for the whole cluster
- [Migrating a stopped cluster](migrating-a-stopped-cluster.md), and writing no format before the last
- [Releasing 0.4](releasing-0.4.md): the real old builds, their disks and backups, and a refusal for the format of 0.2

**Moving from ZooKeeper, and back**
- [No session before the import](awaiting-an-import.md), and the addresses that Curator drops
- [Following ZooKeeper's log](following-zookeeper.md), so that the cut-over is short
- [An import cuts over only on evidence](cutting-over-on-evidence.md)
- [Exporting to ZooKeeper](export.md), and the passwords that it will accept
- [Restoring beside a live tree on FoundationDB](restoring-beside-a-neighbour.md) without ageing its zxids
- [Kafka and SolrCloud](applications.md), every night and through a fail-over

**More of what ZooKeeper has**
- [Kerberos](kerberos.md), checked off the loops and without the KDC
- [Quotas](quotas.md) that no writer conflicts on, corrected by a recount
- [The audit log](audit-log.md): where a line is written, and what it cannot know
- [A request limit that can be raised](request-limit.md), and the chunks that a set leaves behind

**A release that an operator can run**
- [A tarball with its own Java](release.md), and no test code on a node
- [Finding a lock's holder](console.md): the web console reads the store, then asks the servers
- [Why was it slow?](why-was-it-slow.md): each request marks its stages for nothing, and the store is asked afterwards
- [A day in the console](a-day-in-the-console.md): one server records the cluster, and all keep a copy
- [Alerts, a dashboard and a reference](alerts-and-reference.md) that cannot go stale
- [An exact count of nodes](counting-nodes.md), for one atomic add
- [Reloading certificates](reloading-certificates.md) without risking a node

**Code that an outsider can read**
- [One layout, and the field's words](names-and-layout.md), with the traces that show no change of behaviour
- [Types in place of nulls](nulls.md), held by NullAway and Error Prone
- [One client for the test tools](one-test-client.md), which shares no code with the server
- [Following the guides](following-the-guides.md) from a fresh clone, and the nine things that were wrong

## The third round's checks

- [The promises that we check](promises.md), as they were worded when the round began
- [Checking the third round's fixes against the promises](third-round-checks.md), on real processes
- [Testers tried to break the system, and then each fix](third-round-testers.md)
- [What the fixes cost](third-round-costs.md), in speed

## The bugs of version 0.2

The third round added nothing, and went to bugs that reading and aimed experiments had found. Each entry tells how one showed, its cause, its fix and its test.

- [One long x509 name froze a serving loop](bug-long-x509-name-froze-a-server.md)
- [200 watch lists ran a server out of memory](bug-watch-lists-killed-a-server.md)
- [Four-letter words froze a server](bug-four-letter-words-froze-a-server.md)
- [One refused multi rotated the audit log away](bug-one-refused-multi-wiped-the-audit-log.md)
- [Two processes spoke as one member](bug-two-processes-spoke-as-one-member.md)
- [Live sessions expired because their handshakes waited behind writes](bug-handshakes-waited-behind-writes.md)
- [A lost rack's ephemerals outlived their deadline on slow disks](bug-lost-rack-was-late-on-slow-disks.md)
- [A lock waited behind the deletion of empty containers](bug-locks-waited-behind-containers.md)
- [A stranger's abandoned sessions kept others' locks alive](bug-abandoned-sessions-kept-locks.md)
- [Other sessions' large cleanups delayed a lock of one node](bug-large-cleanups-delayed-locks.md)
- [A cleanup read long paths a hundred times over](bug-cleanup-reread-long-paths.md)
- [A crowd of nearly due sessions stopped the timekeeper](bug-a-crowd-of-due-sessions-stopped-the-timekeeper.md)
- [Closed sessions piled up faster than their watches were removed](bug-closed-sessions-piled-up.md)
- [The Node.js client forgot its last zxid at each reconnect](bug-node-client-forgets-its-zxid.md)
- [Stopping a server expired a live client](bug-drain-expires-a-live-session.md)
- [A C client with a long batch was left hanging](bug-c-client-hangs-during-a-batch.md)
- [An old write landed after its client had reconnected](bug-old-write-lands-after-a-reconnect.md)
- [No client could connect while the disks were slow](bug-fresh-reads-starve-on-slow-disks.md)
- [A candidate whose disk hung blocked every election](bug-hung-candidate-blocks-elections.md)
- [On slow links two followers split the vote again and again](bug-votes-split-again-and-again.md)
- [One stuck connection between store nodes was never replaced](bug-stuck-connection-stops-the-store.md)
- [A leader stopped appending for good after 621 days](bug-leader-stops-after-621-days.md)
- [A store node at a new IP address was not found for 30 s](bug-node-at-a-new-address-is-not-found.md)
- [A stranger's idle connections stopped every store node](bug-idle-connections-stop-a-store-node.md)
- [A long limit on timeouts made every expiry late](bug-a-long-timeout-made-every-expiry-late.md)
- [Servers that crashed in turn slowed the clock](bug-servers-that-crash-in-turn-slowed-the-clock.md)
- [At version -1, two conditional sets both succeeded](bug-a-version-of-minus-one.md)
- [A quota's usage was stale between two pipelined writes](bug-stale-usage-between-writes.md)
- [A write that was sent after a new quota's reply passed its limit](bug-a-write-passed-a-new-quota.md)
- [A stranger who kept changing a quota kept dead clients' locks](bug-changing-a-quota-kept-locks-alive.md)
- [A stranger could stop all creates in a protected subtree](bug-a-stranger-limited-a-protected-subtree.md)
- [A multi over thousands of live nodes was never answered](bug-a-wide-multi-was-never-answered.md)
- [A create of a busy lock node was never answered](bug-a-create-of-a-busy-lock-was-never-answered.md)
- [A large multi starved on the store's false conflicts](bug-a-large-multi-starved-on-false-conflicts.md)
- [A read that outlasted its version was tried for ever](bug-a-slow-count-was-retried-for-ever.md)
- [Heavy multis on contended nodes stalled everybody](bug-heavy-multis-at-many-owners-stalled-everybody.md)
- [A forced replica skipped writes that a paused peer had](bug-forced-replica-skipped-writes.md)
- [An order log lost its end, and the node served less data](bug-order-log-lost-its-end-unnoticed.md)
- [A node deleted or cut the only copy of a damaged file](bug-only-copy-was-deleted.md)
- [A removal moved more onto the other nodes than their heaps held](bug-removal-overfilled-the-heaps.md)
- [A disk past its high-water mark still filled](bug-disk-filled-past-its-mark.md)
- [A short cut made a node drop all its data](bug-short-cut-made-a-node-copy-everything.md)
- [An empty node never caught up over a narrow link](bug-copy-collapsed-on-a-narrow-link.md)
- [A restart of the whole store cancelled the checkpoint that was due](bug-restart-cancelled-the-checkpoint.md)
- [A large store filled its order log before its checkpoint ended](bug-a-large-store-outran-its-checkpoints.md)
- [Cleaning up under a long ACL ran the store out of memory](bug-cleanup-under-a-long-acl-killed-the-store.md)
- [Refused multis killed a majority of the store](bug-refused-multis-killed-store-nodes.md)
- [The shared feed grew faster than it was trimmed](bug-shared-feed-outgrew-its-trimming.md)
- [The only voter served from an old disk](bug-the-only-voter-served-from-an-old-disk.md)
- [A founder that was restored from an old image served alone](bug-a-restored-founder-served-alone.md)
- [`force-rejoin` did not end some waits](bug-force-rejoin-did-not-end-some-waits.md)
- [A layout that was given up made the store refuse every write](bug-a-lost-layout-refused-every-write.md)
- [An event was lost when a request preceded the login](bug-event-lost-before-the-login.md)
- [An event on a slow link was lost at a reconnect](bug-event-lost-on-a-slow-link.md)
- [The Go client got events again after a reconnect](bug-go-client-gets-events-again.md)
- [A session that kept reconnecting lost events after six minutes](bug-events-lost-after-minutes-of-reconnecting.md)
- [Short pieces of a watch list gave events out of order](bug-events-out-of-order-after-short-watch-lists.md)
- [A persistent watch gets events again after a reconnect](bug-persistent-watch-repeats-events.md)
- [A session that reconnected often never shed its spent watches](bug-spent-watches-pile-up.md)
- [Empty watch lists kept the store full](bug-empty-watch-lists-keep-the-store-full.md)
- [A client whose event was withheld could not reconnect to a full store](bug-no-reconnect-to-a-full-store.md)
- [A late heartbeat kept a dead client's lock](bug-late-heartbeat-keeps-a-lock.md)
- [A queued handshake kept a dead client's lock](bug-queued-handshake-keeps-a-lock.md)
- [ZooKeeper 3.4's C client lost the second event of a zxid](bug-old-c-client-loses-an-event.md)
- [A closing session was not told of the deletion of its own ephemerals](bug-closing-session-misses-its-events.md)
- [kazoo stopped for good when a server hung up during SASL](bug-kazoo-stops-after-a-hang-up-in-sasl.md)
- [A cleanup's events went by an ACL that had been replaced](bug-cleanup-goes-by-a-replaced-acl.md)
- [Losing a zone while a vote moves stops the store](bug-a-zone-lost-while-a-vote-moves.md)
- [Servers that outlived their store neither served the restored one nor ended](bug-servers-never-serve-the-restored-store.md)
- [Servers went on in a tree that was cleared under them](bug-servers-go-on-in-a-cleared-tree.md)
- [One server's fast wall clock ended a long TTL](bug-fast-wall-clock-ends-a-long-ttl.md)
- [A load's own time counted against a short TTL](bug-load-counts-against-a-short-ttl.md)
- [A following import cut over without the writes of a later leader](bug-cut-over-misses-the-death-of-the-followed-leader.md)
- [A cut-over lost writes that ZooKeeper's leader had not logged yet](bug-cut-over-misses-writes-that-the-leader-had-not-logged.md)
- [The backup of a lost store replaced the good backup](bug-backup-of-a-lost-store-replaces-the-good-one.md)
- [An import took a damaged length for the end of the log](bug-import-takes-a-damaged-length-for-the-end.md)
- [An import passed over a damaged snapshot, or a missing last log](bug-import-passes-over-a-damaged-snapshot.md)
- [A second restore revived a session whose lock the first had lost](bug-second-restore-revives-a-session.md)
- [An export wrapped a sequential counter](bug-export-wraps-a-sequential-counter.md)
- [An export of a backup repeated the lost cluster's zxids](bug-export-of-a-backup-repeats-zxids.md)
- [No backup worked after a restore with the highest --above](bug-no-backup-after-the-highest-restore.md)
- [The guide's way back to ZooKeeper locked out clients that had only read](bug-way-back-to-zookeeper-locks-out-readers.md)
- [An import of a running ZooKeeper was served](bug-import-of-a-running-zookeeper-is-served.md)
- [A leader that no server could reach kept the lead](bug-a-leader-that-no-server-reached-kept-the-lead.md)
- [A leader that lost large packets kept the lead](bug-a-leader-that-lost-large-packets-kept-the-lead.md)
- [Abandoned watches filled the store](bug-abandoned-watches-filled-the-store.md)
- [All greedy clients together filled a server's heap](bug-greedy-clients-together-filled-the-heap.md)
- [A client's data could pass for a record of the log](bug-client-data-could-pass-for-a-record.md)
- [A node that returned unwiped kept writes that force-rejoin gave up](bug-node-keeps-writes-that-force-gave-up.md)
- [The benchmark's client tried the same dead servers again](bug-benchmark-client-redrew-dead-servers.md)
- [A store past its second mark kept locks alive](bug-an-overfull-store-kept-locks.md)
- [Deletes of long paths got past the second mark](bug-deletes-of-long-paths-passed-the-second-mark.md)
- [A flood of sessions with a few watches each filled the store](bug-a-flood-of-small-sessions-filled-the-store.md)
- [Listeners that were owed nothing were told that they had expired](bug-live-listeners-were-told-expired.md)
- [Events that were kept for a slow link filled the store](bug-kept-events-filled-the-store.md)
- [A request that overtook short pieces of a watch list preceded their events](bug-short-pieces-behind-a-request.md)
- [Backdating a heartbeat expired a live session](bug-backdating-expired-a-live-session.md)
- [A wiped node replayed more than its heap held](bug-a-replay-overfilled-a-small-heap.md)
- [Locks were late when a server died as they fell due](bug-locks-were-late-when-a-server-died.md)
- [A lost rack's cleanups aborted each other](bug-a-racks-cleanups-aborted-each-other.md)
- [A late answer to a ping left a client no time to move](bug-a-late-answer-leaves-no-time-to-move.md)
- [`local start` took a node that had just stopped for running](bug-local-start-missed-a-node-that-had-just-stopped.md)
- [One history got two verdicts](bug-one-history-got-two-verdicts.md)
- [A server kept slices that it could not clean](bug-a-server-kept-slices-that-it-could-not-clean.md)
- [A client with a saved password could not write](bug-a-saved-password-could-not-write.md)
- [The checker excused too much](bug-the-checker-excused-too-much.md)
- [A short `chaos` run harmed nothing](bug-chaos-harmed-nothing.md)
- [`status` believed the one node that was cut off](bug-status-believed-a-cut-off-node.md)
- [Writes paused for over a second, because a new leader was cold](bug-a-new-leader-was-cold.md)
- [A store that refused a third of its commits slowed the clock](bug-refused-commits-slowed-the-clock.md)
- [A large cleanup overflows a small resolver](bug-a-large-cleanup-overflows-a-small-resolver.md)
- [Events after a reconnect waited for a ping](bug-events-waited-for-a-ping.md)
- [An overload outlasted its cause](bug-overload-outlasts-its-cause.md)
- [A contended node's writes stalled after a zone was cut off](bug-contended-writes-stalled-after-a-zone-cut.md)
- [A full FoundationDB stopped for good](bug-a-full-foundationdb-stopped-for-good.md)
- [A raised knob of FoundationDB stopped every server](bug-a-raised-knob-stopped-every-server.md)
- [A drain cut off writes, and said that it had answered all](bug-a-drain-cut-off-a-write.md)
- [A hard limit read outside the budget](bug-a-hard-limit-read-outside-the-budget.md)
- [An import refused the sound files of a ZooKeeper with another character set](bug-import-refused-another-character-set.md)
- [Old events came again at every reconnect](bug-old-events-came-again-at-every-reconnect.md)
- [A stall after a slow handshake ended a list of watches](bug-a-stall-after-a-slow-handshake-ended-a-list.md)
- [Sessions that keep ending starve the writes to their nodes' parent](bug-ending-sessions-starve-a-parents-writes.md)
- [An export depended on the settings of ZooKeeper's library](bug-an-export-depended-on-the-librarys-settings.md)
- [A handshake that waited behind a flood of sockets kept a dead client's lock](bug-a-handshake-behind-a-flood-kept-a-lock.md)
- [A following import counted a quorum by an old list of members](bug-import-counted-an-old-list-of-members.md)
- [A node took up a certificate that was good only for a client](bug-a-node-took-up-a-clients-certificate.md)
- [An abandoned handshake expired a live session](bug-an-abandoned-handshake-expired-a-live-session.md)
- [The Go client got an unknown error after a lost answer](bug-go-client-got-an-unknown-error.md)
- [Listers of a huge directory were hung up on](bug-listers-were-hung-up-on.md)
- [A cache that restarted was refused its watches](bug-a-restarted-cache-was-refused-its-watches.md)
- [A tally ended a list before the watch of a saved event](bug-a-tally-ended-a-list-before-a-saved-event.md)
- [A stalled store fired spent watches](bug-a-stalled-store-fired-spent-watches.md)
- [A late handshake dropped a live client's watches](bug-a-late-handshake-dropped-live-watches.md)
- [A heartbeat that waited for the one before it kept a dead client's lock](bug-a-heartbeat-waited-for-the-one-before.md)
- [A read was hedged only once](bug-a-read-was-hedged-only-once.md)
- [A persistent watch misses changes after a load](bug-a-load-brings-no-persistent-watches.md)
- [A fixed password held up a stock client's writes](bug-a-fixed-password-held-up-writes.md)
- [A client with SASL and many watches was never served again](bug-a-login-waited-for-the-watches.md)
- [Several C clients lost their batches together](bug-c-writers-lost-their-batches.md)
- [A forfeit that committed late left no copy of a partition](bug-a-late-forfeit-voided-every-copy.md)
- [A stale note stopped a lone node, with the wrong reason](bug-a-stale-note-stopped-a-lone-node.md)
- [A node with writes that were given up stopped without saying what to do](bug-a-forced-log-broke-an-invariant.md)
- [A server of 0.2 keeps dead clients' locks on slow disks](bug-an-old-server-keeps-locks-on-slow-disks.md)
- [A cleanup in many small steps is late on slow disks](bug-a-cleanup-in-small-steps-is-late.md)
- [An isolated server is slow to hang up](bug-an-isolated-server-is-slow-to-hang-up.md)
- [A zone that was cut off kept its clients](bug-a-cut-off-zone-kept-its-clients.md)
- [A new local cluster refused an import](bug-a-new-cluster-refused-an-import.md)
- [kazoo and the C client stalled over TLS](bug-kazoo-and-c-stalled-over-tls.md)
- [A refused multi killed the C client](bug-a-refused-multi-killed-the-c-client.md)
- [A refused multi ended ClickHouse's session](bug-a-refused-multi-ended-clickhouses-session.md)
- [A write took effect behind one that had thrown](bug-a-write-landed-behind-one-that-threw.md)
- [A slow login ended the C client](bug-a-slow-login-ended-the-c-client.md)
- [A full store killed old clients](bug-a-full-store-killed-old-clients.md)
- [Many addresses keep a client out on slow disks](bug-many-addresses-keep-a-client-out-on-slow-disks.md)
- [A lagging server dates a handshake late](bug-a-lagging-server-dates-a-handshake-late.md)
- [Long paths go late on FoundationDB](bug-long-paths-go-late-on-foundationdb.md)
- [An import lost the children of a node that was made again during a snapshot](bug-import-lost-the-children-of-a-recreated-node.md)
- [An import died on an ACL that was newer than the snapshot's table](bug-import-died-on-an-acl-newer-than-its-table.md)
- [A reconnect waited behind its own list of watches](bug-a-reconnect-waited-behind-its-own-list.md)
- [A paused server stopped kazoo in its login](bug-a-paused-server-stopped-kazoo-in-its-login.md)
- [A following import cut over beside a ZooKeeper that had been started again](bug-a-cut-over-beside-a-restarted-zookeeper.md)
- [An interrupted removal kept a local cluster down](bug-an-interrupted-removal-kept-a-local-cluster-down.md)
- [A drain lost replies on a narrow link](bug-a-drain-lost-replies-on-a-narrow-link.md)
- [The last server's drain expired live sessions](bug-the-last-drain-expired-live-sessions.md)
- [An import took half a multi](bug-import-took-half-a-multi.md)
- [One C client lost its batch, on an idle cluster](bug-a-lone-c-client-lost-its-batch.md)
- [One multi for a herd filled the heap](bug-one-multi-for-a-herd-filled-the-heap.md)
- [A login between two pieces of a list made an event late](bug-a-login-between-two-pieces-made-an-event-late.md)
- [Three new seeds fail](bug-three-new-seeds-fail.md)
- [A store node stayed behind](bug-a-store-node-stayed-behind.md)
- [A container is late on slow disks](bug-a-container-is-late-on-slow-disks.md)
- [The last testers, and the checks of the final code](third-round-last-testers.md)
- [A stalled client was taken to have no list of watches](bug-a-stalled-client-was-taken-to-have-no-list.md)

## The fourth round

It began with the known issues of version 0.3. Each was fixed, most often by deleting a mechanism, or became a stated limit.

**On the wire, no stranger than ZooKeeper**
- [Pings and calls are answered in the order of asking](answers-in-the-order-of-asking.md)
- [A served call is a heartbeat](a-served-call-is-a-heartbeat.md), so the C client is sent no padding
- [A saved password gets no exception](no-exception-for-saved-passwords.md)
- [No room is a system error](no-room-is-a-system-error.md), which every client survives

**Watches across a reconnect**
- [Where a list of watches ends](where-a-list-of-watches-ends.md), by what the stock clients send and not by time
- [What the socket shows of events that have arrived](events-that-have-arrived.md), so that a planned move repeats none
- [A close needs the client's word](a-close-needs-the-clients-word.md), and where no client can give it
- [A close needs a prompt return](a-close-needs-a-prompt-return.md), or a proxy may have made it
- [One horizon for the events that are kept](one-horizon-for-events.md), in place of three forms and two budgets
- [A long list of watches in eleven trips](a-long-list-in-eleven-trips.md)
- [Polling the log while watches are redirected](polling-while-redirecting.md), so that 10,000 of them hold up no reply
- [A refused watch had an old zxid](bug-a-refused-watch-had-an-old-zxid.md)
- [The rest of an old list ended a new one](bug-the-rest-of-an-old-list-ended-a-new-one.md), and what else the stock clients were put through
- [What a list of watches cannot show](what-a-list-of-watches-cannot-show.md): a piece that is surely old, and three pairs of clients that look alike

**Sessions and time**
- [An early answer to a resumption](an-early-answer-to-a-resumption.md), while its commit is under way
- [Settled by the reconnect](settled-by-the-reconnect.md): why only a third attempt is answered early
- [A resumption in two syncs](a-resumption-in-two-syncs.md), so that a client too busy to ping can write
- [A lease ends in versions too](a-lease-in-versions.md), which shows a store that was set back
- [Long TTLs by monotonic time](long-ttls-by-monotonic-time.md)
- [Deadlines hold within a capacity](deadlines-within-a-capacity.md)
- [Seeds without marks](seeds-without-marks.md): what the failing seeds were, and a second reading of the checker
- [What new seeds found in 0.4](what-new-seeds-found-in-0.4.md), and the planted defects that nothing caught
- [A busy server's share of a rack was ended twice](bug-a-busy-server-was-taken-over.md)

**Defaults and commands that are safe without options**
- [Moving sessions on command](moving-sessions-on-command.md), since some clients cannot take a reconnect
- [Saying what is missing](missing-servers.md): a roster of servers, followers that count the store, and a page that says when it is stale
- [A rehearsal must say that it is one](rehearsals-say-so.md)
- [Restoring above what was lost](restoring-above-what-was-lost.md): the jump in zxids and in counters
- [Quotas are counted before a store opens](quotas-before-the-opening.md), by whoever loads it
- [No client before the rules](no-client-before-the-rules.md), and three commands that said the wrong thing
- [One ceiling for all restores](one-ceiling-for-all-restores.md): why no order of restores takes a zxid back
- [A stream of changes](a-stream-of-changes.md): what it costs on and off, its backlog, and an archive's files
- [A standby](a-standby.md): why two clusters never serve or grant one lock, and what one standby can carry
- [Undoing a mistake](undoing-a-mistake.md): which deletions come back, and why a restore keeps no record of its progress
- [Commands for large trees](commands-for-large-trees.md): one ordered walk for every verb, and batches that need no others
- [Breaking the tree commands](breaking-the-tree-commands.md): a copied queue that took no more jobs, and what held
- [Breaking the archive](breaking-the-archive.md): recorded clients, a lost value, and a mistyped directory
- [Keeping up with the stream](keeping-up.md): readers that threw away nine tenths of what they read
- [A standby overlaps its commits](a-standby-overlaps-its-commits.md): one sync for every 8,192 changes, and the CPU that is left
- [A standby waited for its own loop](a-standby-waited-for-its-own-loop.md): two threads that took turns, and an archiver that compresses side by side
- [Breaking the standby](breaking-the-standby.md): recorded clients through promotions, and a lock that two in a row granted twice
- [Breaking the features together](breaking-the-features-together.md): a refused multi that kazoo took for done, and rules that came after the first clients
- [A tree has a name](a-tree-has-a-name.md): restores from different directories, and an archiver at the wrong cluster
- [Changes written ahead](changes-written-ahead.md), so that the archive has values that fit a transaction only once
- [A second look at the operator's commands](testing-the-operators-commands.md): old backups, two restores, and shared files
- [Limits for tenants](limits-for-tenants.md), [taking a lock away](taking-a-lock-away.md), and [a full store that still coordinates](a-full-store-still-coordinates.md)
- [Breaking the operator's tools](breaking-the-operators-tools.md): a lock that could not be released, and a disk that stayed full
- [The id of an imported session is its key](session-ids-are-keys.md)
- [Files as people type them, and settings that do nothing](files-as-people-type-them.md)

**The store**
- [A store node never caught up](bug-a-store-node-never-caught-up.md) under heavy writes

**Measuring and speed**
- [Finding the rate that holds](finding-the-rate.md), [a cheaper load generator](a-cheaper-generator.md), and [counting what a request costs](counting-costs.md)
- [The first cuts in the request path](first-cuts-in-the-request-path.md), and what each gained
- [A lease is a few numbers](a-lease-of-numbers.md), [fewer scans of the heartbeats](fewer-scans-of-the-heartbeats.md), [a rack at an even pace](a-rack-at-an-even-pace.md), and [why long paths went late](bug-long-paths-were-walked-by-the-character.md)
- [A flat connection](a-flat-connection.md), and [an ACL that is judged in its stored bytes](judging-an-acl-in-place.md)
- [Watches off the common path](watches-off-the-common-path.md), and events that leave only numbers behind
- [A server's turns, threads and collector](turns-threads-and-collectors.md), which led to [a longer beat](a-longer-beat.md) and [huge pages for the heap](huge-pages-for-the-heap.md)
- [Tracing a write](tracing-a-write.md), and taking turns in step
- [The redesign on separate machines](the-redesign-on-separate-machines.md)
- [Four times the machines](four-times-the-machines.md)
- [What the redesign gained](what-the-redesign-gained.md): half the CPU, and a third more writes
- [Twice the rate](twice-the-rate.md): where each goal stands, and where the rest goes
- [The results of version 0.4](results-of-version-0.4.md): each goal beside its figure
- [What makes the tail](what-makes-the-tail.md), and why no thread is pinned
- [Cores of their own for the relays](cores-for-relays.md), which led to cores for each server and to short time slices
- [A server waits for memory, and for TCP](waiting-for-memory.md): a ledger, switches that show one microsecond, and three small gains
- [Timing many kinds of work](time-wide.md), beside 0.3 and ZooKeeper; TLS goes past Netty, and large nodes are read once
- [Every operation beside ZooKeeper](the-survey.md), with ClickHouse's load and the operator's commands; [counting descendants](counting-descendants.md)
- [One process for both roles](one-process-for-both-roles.md)
- [Raising a tree of 0.2 when it is opened](raising-an-old-tree.md)
- [One receipt for a transaction](one-receipt-for-a-transaction.md), and what else a write asks of the store; [one read for a turn](one-read-for-a-turn.md), and which writes are slow
- [A path is looked up once](a-path-is-looked-up-once.md), with large values and wide directories; and [keeping a storm's owner busy](keeping-an-owner-busy.md)
- [A write's first attempt is plain](a-plain-first-attempt.md), why writes are tried again, and what the store could be spared
- [A mirror of the tree in each server](a-mirror-of-the-tree.md), a path not taken

## The bugs of version 0.4

[One page](the-bugs-of-0.4.md) says how they were found, and where each stands.

**The standby, the archive and undo**
- [A dead archiver lost history](bug-a-dead-archiver-lost-history.md)
- [A fork discarded the archive's backlog](bug-a-fork-discarded-the-archives-backlog.md)
- [Replacing a node filled the healthy ones](bug-a-move-filled-healthy-nodes.md)
- [A neighbour on FoundationDB blocked a promotion, and nothing said so beforehand](bug-a-neighbour-blocked-a-promotion-unseen.md)
- [A planned promotion ended every session, and a forced one left places in queues](bug-a-promotion-ended-every-session.md)
- [A standby copied a busy primary for ever](bug-a-standby-copied-a-busy-primary-for-ever.md)
- [Three seconds of a wrong clock ruined an archive](bug-a-wrong-clock-ruined-the-archive.md)
- [An undo gave lost numbers again](bug-an-undo-gave-lost-numbers-again.md)
- [An undo left out a job whose name was taken](bug-an-undo-left-out-a-job-whose-name-was-taken.md)
- [Clocks that were set together spoiled the archive](bug-clocks-that-were-set-together-spoiled-the-archive.md)
- [A forced promotion went ahead while changes still arrived](bug-forced-promotion-beside-a-live-primary.md)
- [Listeners stretched a planned promotion](bug-listeners-stretched-a-promotion.md)
- [A promotion stopped the primary, and then could not finish](bug-promotion-leaves-no-cluster-serving.md)
- [A promotion gave out names and zxids that had been given before](bug-promotion-sets-names-back.md)
- [A promotion went wrong next to a force, or to another promotion](bug-promotions-beside-a-force.md)
- [The standby and the archive did not notice a fork of history](bug-readers-miss-a-fork.md)
- [Sets filled FoundationDB for good](bug-sets-filled-foundationdb.md)
- [Slow syncs filled the order log, and all service stopped](bug-slow-syncs-filled-the-order-log.md)
- [A standby filled up in plain use, or was blocked by a stray key](bug-standby-fills-up-or-is-blocked.md)
- [A standby that was interrupted skipped acknowledged writes](bug-standby-skips-writes.md)
- [The archive trusted a clock that it shared with a server](bug-the-archive-trusted-a-shared-clock.md)
- [An undo confused the nodes of one path, and had containers deleted](bug-undo-confuses-the-nodes-of-a-path.md)

**The store**
- [A batch for every commit stopped FoundationDB](bug-a-batch-for-every-commit-stopped-foundationdb.md)
- [One flipped bit and a force gave an empty tree](bug-a-force-served-an-empty-tree.md)
- [`force-rejoin` left transactions half done](bug-a-force-tore-transactions.md)
- [On a lone node's old disk, a client kept a session whose lock was gone](bug-a-lone-nodes-old-disk-kept-sessions.md)
- [A store node did not start on a volume of its own](bug-a-node-did-not-start-on-a-new-volume.md)
- [A voter with little memory stopped all writes when it led](bug-a-small-voter-stopped-all-writes.md)
- [A stopped server crashed in FoundationDB's client](bug-a-stopped-server-crashed-in-foundationdbs-client.md)
- [A stopping leader found nobody good enough to succeed it](bug-a-stopping-leader-found-no-successor.md)
- [A tail missed markers](bug-a-tail-missed-markers.md)
- [A client's data passed for a record of the order log](bug-client-data-passed-for-an-order-record.md)
- [Damage could gather unseen on every copy](bug-damage-gathered-on-every-copy.md)
- [`force-rejoin` gave up a node that was only paused](bug-force-rejoin-gave-up-a-paused-node.md)
- [`force-rejoin` set zxids and names back, and nobody noticed](bug-force-rejoin-set-zxids-back.md)
- [Large writes passed FoundationDB's throttle, and dead clients' locks stayed](bug-large-writes-passed-foundationdbs-throttle.md)
- [The store counted on a node whose disk hung](bug-the-store-counted-on-a-hung-disk.md)

**Backup, restore, import and export**
- [A backup did not fit a store of the same size](bug-a-backup-did-not-fit-its-own-store.md)
- [A backup replaced a newer one](bug-a-backup-replaced-a-newer-one.md)
- [A load left old quotas and bans in force, and dropped a new ban](bug-a-load-left-old-quotas-and-bans.md)
- [A loaded TTL node went early](bug-a-loaded-ttl-node-went-early.md)
- [A margin took names past an int](bug-a-margin-took-names-past-an-int.md)
- [A planned move hid a node that came and went](bug-a-move-hid-a-node-that-came-and-went.md)
- [A paused import cut over without acknowledged writes](bug-a-paused-import-missed-writes.md)
- [An export or a planned move took a paused server for stopped](bug-a-paused-server-is-taken-for-stopped.md)
- [A planned move doubled a limit on sessions](bug-a-planned-move-doubled-a-limit-on-sessions.md)
- [A prompt restore gave a held lock to another](bug-a-prompt-restore-gave-a-held-lock-away.md)
- [After a load, a reply passed a list of watches](bug-a-reply-passed-a-list-after-a-load.md)
- [An export gave a lock two holders](bug-an-export-gave-a-lock-two-holders.md)
- [An import deleted the TTL nodes of ZooKeeper 3.5.3](bug-an-import-deleted-old-ttl-nodes.md)
- [An import did not count the nodes](bug-an-import-did-not-count-the-nodes.md)
- [An import followed a log that ZooKeeper had abandoned](bug-an-import-followed-an-abandoned-log.md)
- [An imported session could be taken by its id](bug-an-imported-session-could-be-taken-by-its-id.md)
- [An incomplete import refused a zeroed log](bug-an-incomplete-import-refused-a-zeroed-log.md)
- [Names repeated, or zxids went back, after a restore](bug-names-repeated-after-a-second-restore.md)
- [Sessions aged in a paused load](bug-sessions-aged-in-a-paused-load.md)
- [Status advised a restore when it merely could not ask](bug-status-advised-a-restore-of-a-sound-store.md)
- [Strangers could wipe the audit log, and read hidden names in the metrics](bug-strangers-wiped-the-audit-log-and-read-hidden-names.md)

**Events**
- [A close passed for a receipt of events](bug-a-close-passed-for-a-receipt.md)
- [A drain dropped a list of watches](bug-a-drain-dropped-a-list-of-watches.md)
- [A drain left a recipe of kazoo deaf](bug-a-drain-left-a-kazoo-recipe-deaf.md)
- [A drain stopped kazoo in its login](bug-a-drain-stopped-kazoo-in-its-login.md)
- [A listener of a fast stream expired at its next reconnect](bug-a-fast-listener-expired.md)
- [An expiry for a gap gave a lock two holders](bug-a-gap-gave-a-lock-two-holders.md)
- [A guess ended a list of watches](bug-a-guess-ended-a-list-of-watches.md)
- [A login behind the list of watches missed an event](bug-a-login-behind-the-list-missed-an-event.md)
- [A long ACL passed for a lost event](bug-a-long-acl-passed-for-a-lost-event.md)
- [A stranger's receipt went too soon](bug-a-strangers-receipt-went-too-soon.md)
- [A watch that was set again got a later change's event](bug-a-watch-set-again-got-a-later-event.md)
- [An event came for a watch that was never set](bug-an-event-came-for-a-watch-that-was-never-set.md)
- [Eight watchers made a multi too large, and nine did not](bug-eight-watchers-refused-a-multi.md)
- [Node.js was answered out of turn](bug-node-was-answered-out-of-turn.md)
- [Sessions were served across a gap in their events](bug-sessions-were-served-across-a-gap.md)
- [Time passed for a receipt of events](bug-time-passed-for-a-receipt.md)
- [Whole lists of watches were doubted](bug-whole-lists-were-doubted.md)

**Sessions and locks**
- [A client was told "expired" before its nodes were gone](bug-a-client-was-told-expired-before-its-nodes-were-gone.md)
- [A close behind a call was dropped](bug-a-close-behind-a-call-was-dropped.md)
- [A compaction closed a connection that had just resumed](bug-a-compaction-closed-a-new-connection.md)
- [A full port expired live clients](bug-a-full-port-expired-live-clients.md)
- [A lock waited behind heavy leftovers](bug-a-lock-waited-behind-heavy-leftovers.md)
- [A moving client gets less than its rate](bug-a-moving-client-gets-less-than-its-rate.md)
- [A paused client kept its lock during a batch](bug-a-paused-client-kept-its-lock-during-a-batch.md)
- [A server kept clients that it could not keep alive](bug-a-server-kept-clients-that-it-could-not-keep-alive.md)
- [A session outlived the history that its client had seen](bug-a-session-outlives-lost-history.md)
- [A waiter took a lock with the node of a session that it had given up](bug-a-waiter-took-a-lock-with-its-old-node.md)
- [A write of a session that a loss had ended committed afterwards](bug-an-ended-sessions-write-committed-after-a-loss.md)
- [An outage drove Node.js and Go to a paused server](bug-an-outage-drove-clients-to-a-paused-server.md)
- [Limits held up releases, and evicted sessions that could stay](bug-limits-held-up-releases-and-evicted-old-sessions.md)
- [Dead clients' locks stayed while most calls failed](bug-locks-stayed-while-most-calls-failed.md)
- [New ACLs kept locks on slow disks, and containers went late](bug-new-acls-kept-locks-on-slow-disks.md)
- [One slow server kept dead clients' locks](bug-one-slow-server-kept-locks.md)

**The tree, its guards and the tools**
- [A container went without its grace](bug-a-container-went-without-its-grace.md)
- [A primary that was only cut off served on](bug-a-cut-off-primary-serves-on.md)
- [A dead shard held up bystanders](bug-a-dead-shard-held-up-bystanders.md)
- [A knob that no client can see stopped every server](bug-a-hidden-knob-stopped-every-server.md)
- [A local proxy opened the console to everybody](bug-a-local-proxy-opened-the-console.md)
- [A count that outlasted its version missed writes](bug-a-long-count-missed-writes.md)
- [One write with a long quota path stopped a server](bug-a-long-quota-path-stopped-a-server.md)
- [A new quota did not count the writes just ahead of it](bug-a-new-quota-missed-its-own-transaction.md)
- [A place in a queue waited for the embargo](bug-a-place-in-a-queue-waited-for-the-embargo.md)
- [A proxy took the welcome of a client that had given up](bug-a-proxy-took-an-abandoned-welcome.md)
- [A new session's first write is answered at once](a-first-write-is-answered-at-once.md)
- [A lull tells a silent owner's library, and its xids do not](a-lull-tells-clients-apart.md)
- [An event need not wait for a ping, unless its client owns an ephemeral](an-event-need-not-wait-for-a-ping.md)
- [A quota was set on a glimpse of its subtree, which could freeze a loop](bug-a-quota-was-set-on-a-glimpse-of-its-subtree.md)
- [A client could pass for a node if the two authorities were related](bug-a-related-authority-passed-the-guard.md)
- [A renewal made a new authority, and locked the clients out](bug-a-renewal-made-a-new-authority.md)
- [A listener that was sent on never caught up](bug-a-replay-never-caught-up.md)
- [A store that was set back needed an option](bug-a-set-back-store-needed-an-option.md)
- [A node that had missed the deletes kept an empty store full](bug-a-stale-node-kept-an-empty-store-full.md)
- [A walk of the tree threw at a node that was being deleted](bug-a-walk-meets-half-a-node.md)
- [A claim of unknown outcome left its slice unscanned](bug-a-won-claim-left-its-slice-unscanned.md)
- [A write behind an abandoned handshake for a new session landed late](bug-a-write-behind-a-new-handshake-landed-late.md)
- [A wrong password used up a user's rates](bug-a-wrong-password-used-up-a-rate.md)
- [An early answer to a resumption promised too little](bug-an-early-answer-promised-too-little.md)
- [Concurrent writers passed a hard quota, and racing sets were miscounted](bug-concurrent-writers-passed-a-hard-quota.md)
- [`config` passed two values as one](bug-config-passed-two-values-as-one.md)
- [Each kind of loss had its own margin of names](bug-each-loss-had-its-own-margin.md)
- [Idle connections made probes fail](bug-idle-connections-failed-the-probes.md)
- [Versions of lost history were given out again](bug-lost-versions-came-again.md)
- [Node.js waited a timeout for its first reply](bug-node-waited-for-its-first-reply.md)
- [Go got a spent watch's event again if its first connection had had no reply](bug-go-went-unmarked.md)
- [Two kinds of expiry had no slack](slack-for-two-expiries.md)
- [A Node.js lock holder was cut off in the middle of a frame](bug-node-was-cut-off-in-mid-frame.md)
- [One multi exhausted a server's heap, and any exception stopped it](bug-one-multi-exhausted-the-heap.md)
- [A server was ready beside a dead shard](bug-ready-beside-a-dead-shard.md)
- [Resumptions waited behind new sockets, or found no descriptor](bug-resumptions-waited-behind-new-sockets.md)
- [Telegraf dropped all of mntr](bug-telegraf-dropped-all-of-mntr.md)
- [The audit log missed expiries](bug-the-audit-log-missed-expiries.md)
- [The console said what it did not know](bug-the-console-said-what-it-did-not-know.md)
- [The guides could neither empty a full store nor go back to 0.3](bug-two-ways-out-did-not-work.md)
- [Work under way exhausted a small heap](bug-work-under-way-exhausted-a-small-heap.md)

**From the last testers and fixes**
- [A promotion deleted an unused container](bug-a-promotion-deleted-an-unused-container.md)
- [A stalled proxy gave a Curator lock two holders, and the guard against that hung clients](bug-a-stalled-proxy-gave-a-lock-two-holders.md)
- [A guess dropped a list of watches](bug-a-guess-dropped-a-list-of-watches.md)
- [Abandoned requests make probes fail](bug-abandoned-requests-fail-the-probes.md)
- [An ACL's version came again after an undo and a loss](bug-an-acl-version-came-again-after-an-undo.md)
- [Lost certificates stopped a promotion](bug-lost-certificates-stopped-a-promotion.md)
- [A full backlog refused a new lock's parents](bug-a-full-backlog-refused-a-locks-parents.md)
- [A new quota missed writes that were under way](bug-a-new-quota-misses-writes-under-way.md)
- [A slow listener learns too late that its server has gone](bug-a-slow-listener-learns-late-of-a-close.md)
- [Old copies under all nodes went unnoticed](bug-old-copies-under-all-nodes-went-unnoticed.md)
- [Slow disks sent healthy listeners on](bug-slow-disks-send-listeners-on.md)
- [A lead of quotas, and a server's own zone](leads-and-unfinished-attempts.md)

**Tests, checkers and attempts to break the fixes**
- [A hidden deletion shows nothing at a reconnect](a-hidden-deletion-shows-nothing.md)
- [A second reading of the tests of 0.5](a-second-reading-of-the-tests-of-0.5.md)
- [A third reading of the tests of 0.5](a-third-reading-of-the-tests-of-0.5.md)
- [An evicted holder is only suspended before its lock passes on](an-evicted-holder-is-only-suspended.md)
- [Checkers with fewer excuses](checkers-with-fewer-excuses.md)
- [Tests that demanded the fault](tests-that-demanded-the-fault.md)
- [What no import or archive can know](what-no-import-or-archive-can-know.md)
- [What no server can tell of events](what-no-server-can-tell-of-events.md)
- [What no server can tell of sessions](what-no-server-can-tell-of-sessions.md)
- [What the checks still excuse](what-the-checks-still-excuse.md)

## The decisions of version 0.6

- [Four modules in place of one](four-modules.md), with the classes' old and new names
- [Serving, apart from arriving and leaving](serving-apart-from-arriving-and-leaving.md)
- [A connection's state machine](a-connections-state-machine.md)
- [Resuming watches as a state machine](resuming-as-a-state-machine.md), and a test of every small case
- [Small transactions and periodic jobs](small-transactions-and-periodic-jobs.md)
- [The leader's own costs at a million writes a second](the-leaders-own-costs.md)
- [The leader's threads](the-leaders-threads.md): polls and verdicts off the main thread
- [A budget of bundles](a-budget-of-bundles.md): sends that do not grow with the servers
- [Writing less, and returning sooner](writing-less-and-returning-sooner.md): the store's files, and a missed goal
- [HTTP on Netty's codec](http-on-nettys-codec.md), in place of a relay to the JDK's server
- [A quiet host, and a floor](a-quiet-host-and-a-floor.md): measuring so that a gain can be seen; [a generator with fewer copies](a-generator-with-fewer-copies.md); and [one that misses the cache less](a-generator-that-misses-less.md)
- [Encoding in place](encoding-in-place.md), and what a transaction as bytes could save
- [Admission over a slow store](admission-over-a-slow-store.md): a window shrinks only while that helps
- [One slow survivor stops nothing](one-slow-survivor.md)
- [The main job after the first changes](the-main-job-after-the-first-changes.md), which did not move it
- [The main job with one sync and cores of its own](the-main-job-with-own-cores.md), and its worst seconds
- [What the disk is asked for](what-the-disk-is-asked-for.md): a ledger, files that are used again, one slow disk, and the long stalls
- [The ledger of a write](the-ledger-of-a-write.md): receipts without replies, reads without data, and why heartbeats stay
- [Pacing herds on a crowded loop](pacing-herds.md)
- [ClickHouse Keeper's requests](clickhouse-keepers-requests.md), and [listing with a cursor](listing-with-a-cursor.md)
- [Subscribers beside their node](subscribers-beside-their-node.md), and what each of a write's queries and conflicts is for
- [A few clients that wait](a-few-clients-that-wait.md): visits between threads, no gathering, and reading ahead
- [What an event writes](what-an-event-writes.md), and why its body is still stored twice
- [Rolling a cluster](rolling-a-cluster.md): whether a node may stop, and how a client moves only once
- [A chart without a controller](a-chart-without-a-controller.md), whose pods hold themselves
- [A required login](a-required-login.md), as one more hold at the gate
- [A manual by task](a-manual-by-task.md), and [the figures that the earlier one held](figures-from-the-earlier-manual.md)
- [Clients find the servers](clients-find-the-servers.md), by `/zookeeper/config` or behind a balancer
- [Backups in S3](backups-in-s3.md), and what keeps retention from deleting the last good one

## The bugs of version 0.5

- [Ephemerals outgrew a full store, and a replaced node could not catch up](bug-ephemerals-outgrew-a-full-store.md)
- [A crowd of sessions outgrows a full store](bug-a-crowd-of-sessions-outgrows-a-full-store.md)
- [The console named the wrong holder, and called a slow cluster healthy](bug-the-console-named-the-wrong-holder.md)
- [A move copies the watch rows, and no load expires a live client](a-move-copies-the-watch-rows.md)
- [Every cold start may be a rollback](every-cold-start-may-be-a-rollback.md), and a new session that expired at once
- [One cutover for restores, moves, imports and promotions](one-cutover.md), which did not make the code shorter
- [A copy leads its original](a-copy-leads-its-original.md) by half a year of zxids
- [Testing the servers of 0.6](testing-the-servers-of-0.6.md): tokens that went back, a compressed flood, and what held
- [A slow clock made a restore's margin negative](bug-a-slow-clock-made-the-margin-negative.md)
- [A move forgot a cold start](bug-a-move-forgot-a-cold-start.md), so tokens went back
- [The archive missed the changes after a move, and a second fork](bug-the-archive-missed-a-move-and-a-second-fork.md)
- [An undo from a backup invented a node, and reported one that it had skipped](bug-an-undo-from-a-backup-invented-a-node.md)
- [A watch that was set again made a piece of a list look like its last](bug-a-watch-set-again-ended-a-list.md)
- [A replay held back the shared feed](bug-a-replay-held-back-the-shared-feed.md), and filled the heap near its end
- [C 3.4 was never answered once it had pinged](bug-c-was-never-answered-once-it-had-pinged.md)
- [Trying to break the fixes of 0.6](trying-to-break-the-fixes-of-0-6.md) on real processes: what held, and what did not
- [Racing a few clients](racing-a-few-clients.md), and a slow delete that stopped its server
- [Two tests of resumption passed by luck](bug-two-resumptions-were-lucky.md)
- [Two defects at the seams planted nothing](bug-two-seam-defects-planted-nothing.md) once subscribers had moved
- [Following the new guides](following-the-new-guides.md): a forgotten slash, a wrong yes, and what held
