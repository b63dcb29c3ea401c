# Losing a rack

**The problem.** 3,000 sessions of 20 ephemerals each fall due in the same instant. The
[baseline](baseline.md) met the deadline (timeout + 2.6 s), but bystanders' p99 was 259 to 598 ms. One session
with 100,000 ephemerals took until timeout + 3.3 to 3.7 s.

Safety was there from the start: see [time and expiry](time-and-expiry.md). Each step is at most 2,000 nodes and
about 1 MB, and decides afresh, so a paused cleaner does no harm (`SessionLifeTest`).

**Bystanders.** Each cleaner had 256 endings under way, so four of them put 20,000 deletes into the store's
queues at once, and everyone's writes waited behind those. I had chosen 256 to hide round trips. But the deadline
is more than a second away, and 24 at a time is enough to meet it. That alone would break the promise of 5 s if
a whole fleet died and one server was left, so a session that is a second overdue may use 512. With that, and with
the watchers' events [logged once](herd.md) for each transaction, bystanders saw 96 ms in one run (cd277fa), and
90 to 137 in three (658ed9a).

**The huge session.** Each step was decided twice, once blindly to find out what to read. It now only asks. Steps
still follow one another; running several at once would be safe, and is the next thing to try.

**Later.** [Feeds](feeds.md) took the events out of the herd's gate. `Sweep` now has four steps of a huge session under
way, which is safe because an ended session gets no new ephemerals. Bystanders' p99 had mostly measured
[the generator](herd.md): 207 to 287 ms became 46 to 94 when they got a thread of their own there.

On 578e80a, before those changes, three goals were missed: bystanders saw 136 to 230 ms, the last event came at
timeout + 2,966 to 3,015 ms, and the huge session took until + 3,277 to 3,686.

**Where it stands** (f5daf1a, three runs). The goals are met. The last event came at timeout + 2,359 to 2,654 ms, and the
huge session's at + 2,540 to 2,687. Bystanders saw 71 to 97 ms, against a goal of 100 (ZooKeeper 1,163 to 1,352). With a
server killed as the rack fell due, all was gone by + 3.2 s, within the promised 5.
