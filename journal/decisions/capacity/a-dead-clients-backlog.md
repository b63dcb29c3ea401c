# A dead client's backlog

2027-01-04 · current, for clients that [have pinged behind a call](../sessions/a-served-call-is-a-heartbeat.md)

## Problem

A server that is behind must not hold unbounded requests, so it stopped reading. But then it cannot hear pings, so it
presumed that the client was alive, and a dead client's lock lasted as long as its backlog. [A first
fix](../../experiments/checking-the-promises.md#what-it-found-a-dead-clients-backlog-kept-its-lock) covered a backlog of 16 kB. We then
tested that limit. On an idle service, a client with a timeout of 6 s sent 4 MB and fell silent, and it still had its
lock when we gave up after 40.

This is hard because a frame that has lain in a socket may be of any age, and a frozen client's kernel goes on sending
what it has. Yet a server may answer only while the session will outlive the answer. So it must learn, every few
seconds, that the client has written something *lately*. There are only two proofs of that: the sockets have been
emptied, or more has been read than they can hold.

## Options

Only the last was built (`6fcd574`).

| option | fault |
|---|---|
| Stop reading, and presume nothing. | Live clients expire under overload. |
| Ask the kernel when data last came. | It cannot tell once the window has closed, and only Linux will say. |
| Hang up on whoever has been unread for 3 s. | Any bulk load on a slow day would lose its connection. |
| Refuse the excess with `THROTTLEDOP`. | A later request could succeed after an earlier one was refused. |
| **Keep reading, and hang up only when memory is short.** | The backlog moves from the kernel to the heap. |

## Choice

The server keeps reading. Frames for which it has no room wait in a `Backlog`, packed and not decoded, and pings are
taken out as they come. To keep a greedy client in check, reading pauses after each 8 MB, which is more than Linux's
sockets hold, and for a second at most. So a pipeline that is served at 8 MB a second is held back as before, and a
slower one piles up. When the backlogs fill a quarter of the heap, the server hangs up on the largest. That client was
heard a moment ago, so it has its whole timeout to come back in. The presumption, its timer and `Link.quietNanos` are
gone.

| a timeout of 6 s, on a service of one process | before | after |
|---|---|---|
| silent after 4 MB: the lock goes after | over 40 s | 7.6 s |
| silent after 12 MB | | 8.7 s |
| a million sets in one pipeline, 120 MB | | all answered, in 7.3 s |

One server of two event loops, offered 140,000 writes a second by 6,000 sessions, acknowledged 16,100 before and 15,700
after, in one run each, and hung up on nobody. With a heap of 600 MB, on crowded cores, it hung up 700 times in 40 s. No
session expired.

One limit remains: buffers or proxies that hold more than 8 MB add a second for each 8 MB.

## Wrong guesses

- We had thought that a backlog past the first fix took an overloaded server. One deep pipeline is enough.
- We thought that the pause could be 2 s, since a cleanup has 3.5 s to spare. With a store that answered in up to
  100 ms, the cleanup took half of that itself, and locks went up to 1.5 s late.
