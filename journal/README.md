# The journal

One file for each design decision: the problem, the options with their numbers, the choice, and what went
wrong. "Measured before the project began" marks a figure that we did not measure ourselves.

An entry describes the code as it then was. [ARCHITECTURE.md](../ARCHITECTURE.md#the-words) explains the words. What older
entries call the *shared log* is now the shared feed. In tables, `a / b / c` are repeated runs unless the entry says otherwise.

**The job**
- [The main job, the number and the target](main-job-and-target.md)
- [The baseline](baseline.md), beside ZooKeeper

**The store**
- [The contract](store-contract.md)
- [Log first, decide after](store-design.md), and [the Raft library](raft-library.md)
- [The same layer on FoundationDB](foundationdb.md), and [its stamps as zxids](zxids-on-foundationdb.md)
- [Coming back with an old or empty disk](rejoin.md)
- Its speed [on one machine](store-bottlenecks.md) and [on several](store-on-separate-machines.md)
- [Twice the nodes, 1.7 times the rate](scaling-the-store.md)
- Its later bottlenecks: [wake-ups and pages](store-wake-ups.md), [round trips](pipelined-lanes.md) and
  [freeing files](freeing-files.md)

**The layer**
- [The key layout](key-layout.md)
- [Exactly once, by receipts](exactly-once.md)
- [Watches](watches.md), and [persistent and recursive ones](standing-watches.md)
- [Catching up a page at a time](catching-up.md)
- [Containers and TTL nodes](containers-and-ttl.md)
- [Time and expiry](time-and-expiry.md), and [a dead client's backlog](a-dead-clients-backlog.md)
- [Access control](access-control.md), and [what TLS costs](tls.md)
- [What all of these cost the main job](what-the-features-cost.md)

**What bites at scale**
- [Losing a rack](rack-loss.md), [the herd](herd.md), [the sequential storm](sequential-storm.md),
  [hot keys](hot-keys.md) and [deep pipelines](deep-pipelines.md)
- Built both ways: [forwarding](forwarding.md), [the bound of a crowd](crowd-bound.md) and
  [heartbeats](heartbeats.md)

**The main job**, one bottleneck after another
- [One feed for each loop](feeds.md), [what a server's time goes on](a-servers-beat.md) and [overload](overload.md)
- [Fewer round trips for a write](reading-ahead.md)
- On one machine: [cold memory](cold-memory.md), [the interrupted core](the-interrupted-core.md) and
  [why it stops near 50,000](a-full-machine.md)
- On separate machines: [packets](packets.md), [bytes between two machines](bytes-between-two-machines.md),
  [the slowest machine](the-slowest-machine.md) and [a growing heap](taking-the-heap.md)

**Evidence**, with the bugs that each tool found
- [Comparing with a real ZooKeeper](comparing-with-zookeeper.md)
- [Every bug, and what found it](bugs.md), and [one wrong answer that was very likely not one](a-false-wrong-answer.md)
- [Measuring overload, greed and memory](measuring-overload-and-memory.md)
- [Stock clients, and other people's tests](other-peoples-tests.md)
- [Checking the store](checking-the-store.md)
- [Checking the promises from outside](checking-the-promises.md)
- [The simulator, planted defects and fuzzing](simulator.md)

**Running it**
- [Import and restore](import.md), and [a backup of one version](backup.md)
- [What `bin/signalbox` builds, and when](launcher.md)
- [Monitoring that costs a write nothing](monitoring.md), and [stopping a node](stopping-a-node.md)
- [Knowing that a node is alive](knowing-a-node-is-alive.md), and [cutting one off](cutting-a-node-off.md)
