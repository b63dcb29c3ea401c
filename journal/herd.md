# The herd

**The problem.** In the [baseline](baseline.md) a change appended to each watcher's log and rang each one's
bell: 40,000 keys for 20,000 watchers, in the writer's transaction. The last event took 138 ms (ZooKeeper 93),
and bystanders' p99 was 94 ms.

**One entry.** A writer reads at most nine followers. If there are more than eight, it appends one entry to a
shared log that every loop tails, and one to the watch's own history, from which a reconnecting session
catches up. A crowded setData is **7 mutations for ten watchers or a thousand**, 8 when this was first built
(`CrowdedWatchTest`). Re-arming writes none, for [any watch](watches.md).

**No mark.** The starting design marks a path as crowded, and lets the mark lapse. But a session's log includes
the history of everything that it follows, so the shared log is right for *any* change, and nobody need be
told which way a writer chose. That removed the mark, its lapse, and two of the design's traps. It also ends
starvation by followers who come and go: after two conflicts a writer uses the shared log, and depends on no
follower at all.

**No cache.** Readers in the same turn of a loop share a snapshot, so a directory is read and its reply built
once for each batch. A cache would have needed every change, ACLs and counters too, in the shared log.

**No stripes, yet.** The shared log is one group. Each loop has one read of it under way at a time. It did not
show in any profile at the rates reached so far.

With that the last event took 70 to 73 ms and the last listing 131 to 146 (bed338f, three runs), but bystanders
still saw 74 to 85 ms. The herd's cost is no longer the write. It is 20,000 sessions each reading their own log
and being sent a frame, twice, and bystanders queued behind all of it. So reads that an event causes, and reads
that only re-arm, now wait at a gate of their own, 192 at a time for each loop.
On 578e80a, in three runs, the last event took 72 to 73 ms (ZooKeeper 91 to 97), the last listing 113 to 125 (219 to
237), and bystanders saw 50.4 to 67 ms (135 to 155). That missed the goal of 50. No other size of gate was tried.

**Later.** With [feeds](feeds.md) an event needs no read, so a loop told all its watchers in one turn and
bystanders waited for that. It now tells 64 at a time. But most of what bystanders saw was the benchmark's: they
shared the generator's threads with the herd. In single runs on a busy machine, a thread of their own took their
p99 from 78 ms to 31 and 39, with no change to the service. They now have one, against ZooKeeper too.

**What failed.** The shared log was first trimmed by age alone. The simulator found a session that stayed alive
for longer than that without ever catching up. Trimming now waits for the slowest session, for five minutes at
most.

**Where it stands** (f5daf1a, three runs). The goals are met. The last event took 67 to 75 ms (ZooKeeper 85 to 94), the
last listing 108 to 126 (230 to 250), and bystanders saw 29 to 36 ms (117 to 138).
