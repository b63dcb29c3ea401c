# A flat connection

2027-01-08 · current

## Problem

After [the first cuts](first-cuts-in-the-request-path.md), the sessions' objects were over a quarter of an overloaded server's profile, and nearly all of that was first touches. A loop has about 4,000
sessions, each of which asks a few times a second, so its objects have left the caches by then. A miss costs 200 to 400 ns here.

By reading, a request touched over twenty of them: the connection, its outbox, backlog, account, login, audit and library, five queues with their arrays, the session, its steps, pipeline,
batching, gate, tallies, garbage and watches. It stored references into half a dozen, which a young collection then had to find. Each frame also posted a task, and was copied, wrapped twice and read into Jute's records before it became a request.

## What was built

| Before | Now |
|---|---|
| A frame is kept, and decoded through Jute's records | `RequestReader` makes the request from the lent bytes. Only a forwarded call needs a frame, and `RequestWriter` writes one then. |
| A queue of calls in each connection | One arena for the loop (`WaitingCalls`). A connection has the numbers of its first and last place. |
| The session refers to its step, which has a dozen closures | The step refers to the session, and is itself what the read or the write calls back. A second call finds it in the arena, beside the first. |
| Each reply is queued, and a flush sends it | It goes to the link at once. A queue exists only while the lease holds a frame, and a backlog only while calls have no room. |
| Pongs move from one queue to another | They stay in one place, whose first run is plain fields. A reply sends those that came before its call. |
| Seven objects that every request reads | Two. `Inbox` and `Outbox` are superclasses of `Connection`, and `StepQueue` is that of `Session`. |
| A task for each connection that has had frames | One for the loop's turn, which yields after 256 connections. |
| An audit event for each write, even with no log | None unless there is a log. |

The rules of order did not change.

## What it gained

One 32-core machine ran three store nodes and four servers. `60fbae66` and `da949d3c`, which differ only by the table above, took three turns each. No answer was wrong. The host was crowded during the first turn of each.

    bin/measure signalbox --checkout COMMIT --rates 60000 --fleet '--nodes 1000000'
    bin/measure signalbox --checkout COMMIT 'pipeline --seconds 6 --keep'

| | Before | After |
|---|---|---|
| The main job: the servers' µs for a write | 191, 195, 198 | 174, 182, 182 |
| Their kB | 28.9, 29.5, 29.6 | 26.2, 26.8, 26.7 |
| Write p99, ms | 164.9, 42.8, 35.6 | 126.0, 31.0, 29.3 |
| Read p99, ms | 107.5, 28.7, 23.2 | 80.9, 20.5, 19.7 |
| Four pipelines of 1,000: thousands of writes a second | 190, 232, 244 | 240, 242, 269 |
| The servers' kB for each | 4.9 | 4.0 |

That is 15 µs, or 7%, where the profile had let us hope for a quarter. One reason is that `60fbae66` had already ceased to poll the watches for each request. Another is that a profile under overload has few turns, and so
little of the kernel. In virtual time the tasks for a request in a crowd fell from 1.1 to 0.1. We did not time the rows of the table apart.

With the lease and the account flat too, we profiled one server with 10,000 sessions at 7,000 writes a second, on a crowded machine. The package `session` had 5.1% of its CPU, heartbeats included, and `protocol` 1.7%.
Latencies and hot paths were 0.3%, so every latency is still counted. The system calls that send to clients were 23%.

## Options that we did not build

- **A fast path beside the old one,** for a session with nothing in flight. It would have had its own copy of the rule of order and of the lease. With an arena, one call and a thousand take the same code.
- **Arrays for all of a session's fields,** indexed by its number. Sessions are visited at random, so each array would be a miss of its own.
- **Serving a call inside the read.** That saves the turn's one task. But the first of a pipeline's calls would then go alone, and cost the rest a commit.
- **Keeping a copy of the frame,** in place of a writer of 120 lines. It doubles what a large value takes while it waits.

## What went wrong

- Bytes that are not UTF-8 are read as U+FFFD, which takes three bytes to write. A forwarded multi could so have outgrown the largest frame between servers. The writer gives that character one invalid byte again.
- One seed of `RandomPipelineTest` failed. A trace showed the test reading the tree between an [early answer](../sessions/an-early-answer-to-a-resumption.md) to a handshake and its fence. The promise is that an
  old connection's write lands before the new one's first *request*, so the test now waits for that.
