# Checking the promises again, on the second store

2027-01-05 · current

Every figure here was measured on one 32-core machine that was busy with other work. The counts mean something, and the times little.

## Problem

The built-in store was replaced, and the layer's request path was rewritten so that a session's writes overlap. The
[first check](checking-the-promises.md) said nothing about either. So somebody who wrote none of the code listed what
the brief, the README and the guides promise, recorded clients while real processes failed, and checked the record.

| What is promised | How it was checked |
|---|---|
| The [ten promises](../../docs/develop/guarantees.md), lock exclusion and ACLs | By `signalbox chaos`, which rebuilds the tree from every frame. |
| A session's writes take effect in order, once each, and without a gap | By the second client, described below. |
| A read at any server shows every acknowledged write, with or without `sync` | By both. |
| An event comes before the read that shows its change, and a persistent watch hears of every change | By both. |
| A lock passes on only after its holder's timeout, and the old holder then cannot write | By both. |
| A node with an old or empty disk catches up before it votes or answers | By giving the leader such a disk while another node was cut off. |
| The store grows, shrinks and replaces a dead node while it serves, and survives a zone, or two nodes of five copies | By doing each under load. |
| A backup is a read at one zxid | By `chaos --backups`. |

## Options

The chaos run could have been used alone. Reading it showed two things that it lacks. It accepts that an unanswered write was lost
while a later one on the same connection was committed, which is just how overlapping writes would go wrong. And it picks its
victims at random, with up to 12 s between faults, so a short run seldom hits the leader at a bad moment.

## Choice

The chaos run was used, with a second client beside it that shares no code with the project. That client keeps up to 200 requests in flight
on a connection, and knows the right answer to each. After every lost connection it demands that the tree equals the result of some prefix of
what it sent. It also reads across servers, counts events against versions, and takes locks whose holders sometimes fall silent. Four
faults were planted in it (a dropped write, a stale read, lost events and a shared lock), and it reported each.

A second schedule of faults, called *aimed* below, finds the order log's leader and kills, pauses, cuts off, wipes or removes it. It
also harms a node in the middle of each resize. Both were scripts for the occasion, and are not in the repository.

| Commit | Store and faults | Requests answered: chaos, second client | Result |
|---|---|---|---|
| `aef6d9d` | 3 nodes, `--all-faults --backups`, seed 101, 240 s | 206,779 and 346,459 | Every promise held. |
| before `aff5446` | 3 to 5 nodes, aimed, 200 s | 166,745 and 675,759 | Every promise held. |
| before `aff5446` | 6 nodes in 3 zones, 8,000 more writes a second, seed 102, 200 s | 163,095 and 381,909 | Every promise held, but **the run failed**. |
| `9876f3b` | 5 to 7 nodes with five copies, two killed at once, seed 103, 180 s | 131,279 and 561,881 | Every promise held. |
| `9876f3b` | Grown from one node, which returns with its first disk and then an empty one. Run twice, once with its peers paused. | none and 535,205 | No wrong answer. |

The run that failed was replacing a dead node. `local add store` waited for moves that the dead node held up, and gave up after a minute.
`aff5446` mends that, and the same seed and options passed on `9de5fe5`.

The check was repeated after the round's last fixes, with the same seeds and options. Two more fixes then came, to elections and to catching up, so two of the runs were made once more.

| Commit | Store and faults | Requests answered: chaos, second client | Result |
|---|---|---|---|
| `319fc49` | Seed 101, whose faults now include resizing | 196,185 and 332,646 | Every promise held. |
| `319fc49` | Seed 102: zones, a replaced node and the added load | 172,632 and 206,585 | Every promise held. |
| `319fc49` | Seed 103: five copies | 125,950 and 269,222 | Every promise held. |
| `319fc49` | Aimed, 3 to 6 nodes | 168,309 and 812,228 | Every promise held. |
| `319fc49` | Grown from one node, with its peers paused | none and 343,999 | No wrong answer. |
| `9ab0591` | Seed 101 | 202,865 and 776,949 | Every promise held. |
| `9ab0591` | Aimed | 173,303 and 1,361,460 | Every promise held. |

These were not checked: a real loss of power, since a killed process leaves its unsynced writes with the operating system; FoundationDB, TLS and
a full store under faults; the real kazoo and Go clients; and the target of 150,000 writes a second. In the aimed runs the chaos checker is not told when
faults fall, so it allows a cleanup 17 s more. The second client does not judge how late a cleanup is.

## Wrong guesses

We expected wrong answers from the overlapping writes, and found none, though over a thousand pipelines were cut with some of their unanswered writes
committed and the rest not. One lock took 18.5 s to pass on, with a timeout of 4 s, which looked like a late cleanup. But that run had the
whole store down for 13 s and for 15 s, and an outage does not count. `ExpiryClockTest` has since shown that this is the whole reason. On the model store, a lock of 4 s goes
1.1 to 1.4 s after its timeout and the outage together, whether that lasts 3.5, 13 or 15 s. That is the usual 1.5 s, less what counts of the outage.

The checker has also learned to find the gap that it used to accept (`Gaps`). It judges only an unanswered `setData` that names no version, since any other write may have been refused.

## The check at the end of the round

People who wrote none of the code listed the promises again, and made two chaos runs with `bench fleet` as added load. Every repeat kept these seeds and options, though `fleet` draws its own seed.

```
bin/signalbox chaos --all-faults --zones 3 --backups --seed 7181 --seconds 720 --fleet='--rate 2000 --sessions 1000 --nodes 30000'
bin/signalbox chaos --all-faults --stores 6 --copies 5 --zones 3 --tls --seed 7232 --seconds 600 --fleet='--rate 1000 --sessions 600 --nodes 20000'
```

A script, which is not in the repository, probed what those runs lack: watches resumed over the largest nodes, heavy pipelines, a drain, an outage of the store,
and the cleanup of 20,000 ephemerals. A later probe makes each server lose 8% of its packets in turn, and allows a write 5 s.

| Commit | Seed 7181 | Seed 7232 | Probes |
|---|---|---|---|
| `0403e24` (7181), `f3ea0d0` (7232) | Held: 67 faults, 590,804 requests answered. | **Broke *event-first* twice and *resumable* once**: 51 faults, 424,732. | One borderline cleanup. With lost packets **a write waited 12.5 s**. |
| `858db11` | Held: 65 faults, 582,605. | Held: 49 faults, 467,265. | No result is recorded. |
| `23e2815` | No verdict: the record ends after about 190 s. | No verdict, likewise. | Passed, but that of lost packets ended after two servers of three. |
| `ae1a1bf` | No verdict: stopped after about 280 s. | No verdict, likewise. | Not run. |
| `3fee223`, the last fix | **Broke *event-first* once**: 64 faults, 567,754. | Held: 53 faults, 479,130. | All passed. With lost packets the longest wait was 1.4 s, and the cleanup took 9.9 s. |

**That check therefore failed.** The breach was [explained and mended later](../decisions/watches/pings-and-events.md). During it the load reached 234 on 32 cores, and memory ran out, so that the kernel killed two processes left over from an earlier check. Neither is shown to be the cause. `fleet` found no wrong answer in any run that finished.

### What it found

- The broken promises were late events, not lost ones. A server that lost packets still took itself for a contended node's owner, while the others had chosen a rival. Its clients' writes lost every conflict, and their events waited behind them. `cb3aed5` [mends that](../decisions/requests/forwarding.md).
- The next two changes to forwarding each had a flaw, found in virtual time. `23e2815` failed its own test, with a wait of 7.2 s where 5 are allowed. In `ae1a1bf` a slow owner starved healthy servers' clients for a whole fault of 12 s. `3fee223` mends that.
- The first run's logs showed two faults of shedding. A server took a pause for ten minutes' starvation, and rested for an hour on the evidence of one session. `7609c85` mends both.

### What is still open

- One cleanup of 20,000 ephemerals on `0403e24` took just over the 11 s allowed, at a load of 127 on 32 cores. The process that timed it was also parsing the events, but that was not shown to be the cause. Four more runs, timed by another process, took 7.3 to 8.0 s. It is unexplained, and was not tried on a quiet machine.
- Under seed 7181, `fleet` counted 203 expired sessions on `0403e24`, 545 on `858db11` and 6 on `3fee223`. On `858db11` the backups still held those sessions, so their clients had probably given up by themselves during an outage. [Later runs](closing-fault-check.md#the-expired-sessions) bore that out.
- A review of the store found three things by reading, none of which would give a wrong answer. [All have since been reproduced and mended](closing-review-of-the-store.md).
  - `OrderLog.recover` refuses an uncommitted layout of a newer format, so a node may be unable to roll back after an upgrade's confirmation was interrupted.
  - With one voter down in a busy store, a client that does not follow a log may wait 50 ms for a fresh version.
  - If two replicas lack a version and the third is dead, a read waits until the version expires or the call times out. It used to end at once as `TOO_OLD`.

### What was not checked

Chaos on FoundationDB last ran on `8e3c95a`, before all of these fixes. A real loss of power was not tried, and the machine was too busy to judge any promise of speed. The rules of shedding were checked only by reading logs.
These were left to their own tests: upgrades and rollback, a full store, the order log's bound, greedy clients, a lone founder, flipped bits, client TLS and keeping strangers out, SASL, Kerberos, the audit log and secrets.
