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

The rules of order did not change, and no test of them did.

## Options that we did not build

- **A fast path beside the old one,** for a session with nothing in flight. It would have had its own copy of the rule of order and of the lease. With an arena, one call and a thousand take the same code.
- **Arrays for all of a session's fields,** indexed by its number. Sessions are visited at random, so each array would be a miss of its own.
- **Serving a call inside the read.** That saves the turn's one task. But the first of a pipeline's calls would then go alone, and cost the rest a commit.
- **Keeping a copy of the frame,** in place of a writer of 120 lines. It doubles what a large value takes while it waits.

## What went wrong

- Bytes that are not UTF-8 are read as U+FFFD, which takes three bytes to write. A forwarded multi could so have outgrown the largest frame between servers. The writer gives that character one invalid byte again.
- One seed of `RandomPipelineTest` failed. A trace showed the test reading the tree between an [early answer](an-early-answer-to-a-resumption.md) to a handshake and its fence. The promise is that an
  old connection's write lands before the new one's first *request*, so the test now waits for that.
