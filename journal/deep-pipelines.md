# Deep pipelines

**The problem.** A session's requests must take effect in order. One transaction for each would give a session
one request in each round trip, perhaps 300 a second, however many it has in flight.

**Runs.** A session takes up to 1,024 waiting calls, from one write to another with the reads between them, and
makes them one transaction in which each has its own zxid and sees those before it. This was in the first version,
so the [baseline](baseline.md) already made 168,000 writes a second to ZooKeeper's 23,400.

The alternative was to stop a run at each read. That is simpler, and a pipeline of "write, read it back" would then
go at a round trip for each pair. I kept the reads in.

**What that cost.** A read inside a transaction is a conflict. Under `fleet` and in the chaos run, sessions that had
fallen behind made long runs over many contended nodes. These were aborted again and again, and grew meanwhile: 508
requests waited over a second, and the cluster did 400 writes a second. So now:

- A run ends before a read of a node that has changed since the session last looked. A pipeline on its own nodes
  never meets one.
- It ends before a second contended node, unless it has 128 calls or more. Then tangling the nodes is the lesser harm.
- After three failed attempts it is halved each time, and so is a fold.
- A session whose run was cut offers only twice as much the next time.

**A small thing that mattered.** A step began as soon as the first frame of a packet was decoded, so four calls sent
together took two steps. The session now hears of them after the last.

**Where it stands** (f5daf1a, three runs). 200,000 to 212,000 writes a second, to ZooKeeper's 22,000 to 25,000. The
earlier 578e80a made 218,000 to 225,000, with other heaps.

**Left alone.** Pipelined reads of values over 16 kB take a round trip each.
