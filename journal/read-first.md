# Twenty entries to read first

Read [ARCHITECTURE.md](../ARCHITECTURE.md) for the system as it is now, and then these for the reasons. An entry describes the system
on its own date, and the line under its title names whatever has changed it since. [The words](words.md) explains their terms.

## The problem and the plan

1. [The goals](decisions/architecture/goals.md) says who the user is, what was promised, and which figures we were given and which we measured.
2. [The prior art](decisions/architecture/prior-art.md) shows how earlier layers over FoundationDB lost events and kept dead owners' locks.
3. [The starting design](decisions/architecture/starting-design.md) is the plan as it was written before any code, with the places where it proved wrong.

## The store

4. [The store contract](decisions/architecture/store-contract.md) limits the servers to what FoundationDB can also do, and makes a commit's versionstamp the zxid.
5. [The order log](decisions/store/order-log.md) replaced several merged Raft logs, so that no commit waits for the slowest node.
6. [Coming back with an old or empty disk](decisions/store/rejoin.md) explains why a restarted replica repairs its log from its peers before it votes.
7. [One sync at every rate](decisions/store/one-sync-at-every-rate.md) takes one of two syncs out of a commit, without acknowledging a write that is on no disk.

## Requests, watches and sessions

8. [The key layout](decisions/architecture/key-layout.md) gives separate keys to what changes for separate reasons, so that siblings never conflict.
9. [Exactly once, by receipts](decisions/requests/exactly-once.md) has each write store proof of itself, so that a commit in doubt can safely be sent again.
10. [Hot keys](decisions/requests/hot-keys.md) tells how sets of one node stopped conflicting, which took them from 3,000 a second to over 250,000.
11. [Watches](decisions/watches/watches.md) are durable subscriptions, so that setting one again writes nothing and its events survive a reconnect.
12. [The change feed](decisions/watches/feeds.md) lets one read tell a server that thousands of sessions are live and are owed no event.
13. [Time and expiry](decisions/sessions/time-and-expiry.md) ages sessions by the store's commits, so that neither a wrong clock nor an outage expires one early.
14. [Account once](decisions/capacity/account-once.md) replaced 28 budgets and queues by one account for each connection and one fair scheduler for each event loop.

## Disasters

15. [A standby](decisions/recovery/a-standby.md) explains how a second cluster follows the first, and what keeps the two from granting the same lock.
16. [Every cold start may be a rollback](decisions/recovery/every-cold-start-may-be-a-rollback.md) keeps fencing tokens rising even when every disk has been put back to a snapshot.

## The evidence, and our mistakes

17. [The simulator](decisions/testing/simulator.md) runs a whole cluster under faults from one seed, and planted defects show that it can fail.
18. [Tests that demanded the fault](decisions/testing/tests-that-demanded-the-fault.md) tells how calling bugs limits kept the build green, and how we took that back.
19. [A mirror of the tree in each server](experiments/a-mirror-of-the-tree.md) is the obvious way to make requests faster, which we built and dropped because it saved no CPU.
20. [A quiet host, and a floor](decisions/testing/a-quiet-host-and-a-floor.md) says how to measure on machines whose noise is larger than any gain.
