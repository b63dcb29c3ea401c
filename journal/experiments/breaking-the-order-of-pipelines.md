# Breaking the order of pipelines, and the withdrawal of a slow owner

2027-01-10 · current

A model that wrote none of it read 414229ff, 4c3407f6, a6fcb6d8, 5c08c0ee and 9fbf3060, and ran [its own programs](breaking-the-order-of-pipelines/) against real processes on five cores for an hour. The code was 67ac8bd3 unless another commit is named.
**It found no wrong answer, lost write, expired live session or unread input.** It found two ways in which a slow server still sets the others' tail.

## Finds

    run.py bin/signalbox --load='-even -spare-last -sessions 150 -rate 1000 -queues 16' --phases PHASES

**1. A server that paused less often than every 6 s never withdrew.** `RecentDelays` needed two stalls within that time. 598691b2 fixed it. The phases are `warm 50;calm 15;pauses:1000:8000 24;same 32`.

| Pauses of a server without clients | The others' write p99, ms. It is usually 7 to 9. |
|---|---|
| 0.5 s in every 7 | 78, 120 |
| 1 s in every 8 | 257 |
| 1 s in every 3, once it had withdrawn | 7 |
| 1 s in every 8, on 598691b2 | 65 in the first 24 s, and then 9 and 8 |

**2. On 598691b2, two stalls of all servers bring back one that is still slow.** A stall now counts for 30 s, so the first rest of 8 s no longer outlasts the time for which all look alike. The phases are `warm 50;link:40 17;stalls:500 6;same 8;same 8;same 8;same 8`. It [was then fixed](../bugs/requests/bug-slow-owners-came-and-went.md#with-rare-pauses).
The server returned both times, for 14.5 and 5.8 s. The others' p99 was then 121 to 186 ms, and 4 to 26 before and after, at a steal of up to 13%. On 247c11b0, just before that fix, it stayed out in the one run. No fix had been tried when this was written.

## What held

`load.go` sends pipelines of up to 1,000 sets, conditional sets, sequential creates, multis and reads with watches. `check.go` checks that a write happens once and after its connection's earlier ones, answered or not; that names rise; that a read is right at its zxid and not stale; and that an event comes first. Each of five ways of spoiling a record drew a complaint.

| Run | Replies | Unanswered writes that had happened |
|---|---|---|
| Servers killed, drained, paused, slowed and starved, over a stalling store | 262,308 | 4 |
| Such faults beside servers and a store of 0.6 | 254,859 | 51 |
| Such faults and cuts, with TLS, two loops and values of up to 200 kB | 188,650 | 31 |
| 300 sessions on 8 znodes and 2 queues, over three slow or failing store nodes | 325,327 | 110 |
| 100 sessions under random faults, on 2d846b3a | 224,061 | 22 |
| Nine runs with one slow server | 2,190,680 | 0 |
| An earlier tester's recorder, given deep pipelines: ACLs, quotas, locks and persistent watches, in three runs with faults | 772,405 | 1,191 |

That recorder complained in two runs, and was wrong. It did not know that Go and ClickHouse get `SYSTEMERROR` for a quota, and it twice took the wrong one of two unanswered creates of a path. The third run had neither case, and no complaint.

- **Sockets.** `sockets.py` made 9,714 exchanges with nothing sent behind them, 1,807 of them over TLS: sizes at the edges of a read, cut records, floods, unread replies and a server that kept pausing. All were answered, and all 1,765 closes and half-closes were noticed.
- **Reading ahead.** `odd.py` sent 511 lists of odd requests both singly and as a pipeline, with bad paths, empty multis, long ACLs and a new quota. Replies and events were the same. Six more failed by the script's own mistakes.

| One slow server of four | The others' write p99, ms: usual | In the first 4 to 6 s | Afterwards | Returns while slow |
|---|---|---|---|---|
| A link of 150 ms | 10 | 1,056 | 11 | 0 in 24 s |
| A link of 12 ms | 7 | 61 | 7 | 0 in 19 s |
| A link of 600 and then 1,500 ms, with clients | 11 | 171 | 5 to 25 | 0 in 92 s |
| A core shared with 12 spinners | 10 | 212 | 5 to 9 | 0 in 104 s |
| 1% of packets held up | 7 | not timed apart | 7 to 11 | 1 in 100 s, for 3.6 s |
| 2% of packets held up, on a server that was still out | 7 | 8 | 95 in the 15 s of its return | 1 in 19 s, for 1 s |

Each row is one run. Sound servers withdrew in most runs' first half minute, while the cores were full. The clients of a server with a link of 600 ms or more stayed there, and waited for up to 79 s.

## Leads, and what there was no time for

- By reading, `ReadAhead` calls `prefetch` outside the guard that keeps an exception within its request. No request that throws there was found.
- By reading, shared stalls also hide a server that turns slow in the next 30 s.
- No counter shows that a read went at the watermark or a batch was read for ahead. The loads were shaped for those paths, but nothing proves how often they took them.
- Not run: FoundationDB, stock clients, rate limits, a full store, timeouts under 18 s, a hot znode that slows any owner, more than four servers, and the timing of windows after an outage.
