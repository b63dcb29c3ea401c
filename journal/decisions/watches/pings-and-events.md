# A ping's answer waits for older events

2027-01-05 · current, and that answer now [also waits for its turn](../clients/answers-in-the-order-of-asking.md)

## Problem

A chaos run on `3fee223` [broke *event-first*](../../experiments/second-fault-check.md): a ping was answered while an event that had committed over 5 s earlier was still unsent.
We had blamed the contended multi that the event waited behind, since three earlier breaches had been writes that starved.

The record shows something plainer. All three servers had just been restarted, on a machine with a load of 234 on 32 cores. Between 536 and 543 s, that server took
3 to 8 s over every request that it answered, reads included, and the other two took up to 9 s over some. The multi's turn came at 536.9 s, and its events left 6.1 s later. A ping needs only one small commit,
and was answered in 0.8 s. So the fault was in the design: on a slow enough server, pings overtook events without limit.

That matters beyond the checker. A client that gets answers to its pings stays where it is, and takes its watches for up to date. In ZooKeeper a ping waits behind the session's requests.

## Options

| option | why not |
|---|---|
| Hang up when a contended write has waited 4 s | It covers one kind of step, and a read can be as slow. It would also hang up on thousands of clients just when the servers are overloaded. |
| Send the events ahead of the write, once a read shows that it has not committed | That read is as slow as everything else. |
| Answer pings in order, as ZooKeeper does | Any request that took two thirds of the timeout would cost a reconnect, though nothing else waited for it. |
| **Hold a ping's answer only while older events are held** | Chosen. |

## Choice

A ping is answered once a heartbeat has committed and the feeds have been read through it. So the session already has every change up to that heartbeat's version. The answer now also waits until
none of those is held behind a step. This needs no timer and no new limit. If the step takes two thirds of the timeout, the client leaves by its own rule. Its pings were still heard, so it keeps its session, and its next server has the events.

Restoring a reconnected client's watches is exempt. That work would begin again at the next server, so a client with many watches and a short timeout might never finish it.

## What it costs

The slow step itself is not cured. Its events may now wait for two thirds of the timeout before the client leaves, and a later pass of the checker does not show that they came within 5 s.

The checker used to notice a starving write by the ping that overtook it. Now that client reconnects, and no promise is broken. `ContentionTest` still bounds such a write's wait, and the checker still counts
requests that take over 1 s. One planted defect, a forwarded write that is never sent again, was no longer caught by the seeds afterwards, so a test now names it. The checker also still catches an idle session whose events are never sent, because an answer waits only for a step or for the session's turn to be told.
