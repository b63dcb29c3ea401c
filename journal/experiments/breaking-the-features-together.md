# Breaking the features together

2027-01-08 · current

Each feature of 0.4 had been tested by itself. A tester who wrote none of them read the code, and then tried them together and across faults, on real processes on a crowded machine.

## kazoo's queue lost jobs without a word

A recording client found `CONNECTIONLOSS` inside a multi whose header said OK. Since [the guesses by xid went](../decisions/clients/answers-in-the-order-of-asking.md#the-guesses-that-are-left), every refusal of a whole multi had been in its steps alone.
kazoo raises only the header's error, and its own `LockingQueue` never looks at the steps. So the guide's advice to check the results could not be followed.

| `put_all` of two jobs, with kazoo 2.8 | Before | Now |
|---|---|---|
| Behind a limit, and ahead of a lock's release | It returned, and no job was there. | It raises `OperationTimeoutError`. |
| In a full store | The same. | It raises `SystemZookeeperError`. |

By its code, `consume` would likewise have said that a job was removed, which another worker then runs again.

| option | fault |
|---|---|
| The steps alone, as ZooKeeper reports a step's error | The above. |
| The header alone | [The C library aborts](../bugs/clients/bug-a-refused-multi-killed-the-c-client.md). |
| Guess the library | That guess had been wrong. |
| **Both** | Chosen. Java throws the same exception, but without `getResults()`, as with 0.3. |

A step's own error, such as `NONODE` or a hard quota, stays as in ZooKeeper. In a full store, C and Java (each synchronous and not), Go and Node.js got the same error as before the change, and went on.

## A server admitted clients before it knew the rules

Clients kept knocking while a server started, while a standby was promoted, and while a backup was restored. There were two bans, and a limit of one session.

| | After a restart | After a promotion | After a restore |
|---|---|---|---|
| Sessions that stayed, of six that asked | 6 | 6 | 6 |
| Writes by banned clients | 0 | 2 | 1 |

Another had found the first of these, and made handshakes wait for the rules. With that, each case gave one session and no write.

## What held

| Run | Result |
|---|---|
| `restore --path` of quotas, containers, TTL nodes, closed ACLs, null data and 900 kB, of `/` and of `/zookeeper`, on both stores | The quota counted the nodes and held. An emptied container went after 3.5 s, and one that never had a child stayed. A TTL of 25 s ended after 26. A recursive watch heard of the first two restores. We looked too early to tell for the third. |
| `du`, `top`, `inspect`, `rebalance`, `forget`, `limit set`, `ban`, `lock evict`, `archive` and `history` on FoundationDB | As on the built-in store. `copies` and `status` say that they are not for it. |
| `cons`, `dump`, `wchc`, `wchp` and four more words, with exportable sessions | None showed the session's id. |
| `copies 5` and `copies 3`, twice each, beside an archive. One node, two nodes, all nodes, the archiver and the command were killed, and two disks wiped. | All 68,075 acknowledged writes were in the archive, and every read was right. |
| `store.memory=256m`, kept full with values of up to 1 MB beside an archive, with a backup, a wipe, a pause and a kill | 5,821 writes and 5,033 refusals, and every read was right. `restore --path` said that the store was full, and worked once there was room. The archive had no gap. |
| Pipelines of up to 3,000 multis, reads and logins, ended by a half-close, a reset, a torn frame, or a close with a write behind it. A limit, kills, a drain and slow disks. | 183,563 writes and 516 broken connections. Each left a prefix, and nothing behind a close took effect. It made 19 complaints, and the 12 that it printed were the fault above. |
| The same pipelines over TLS that goes past Netty, with records cut at random places, beside pipelined reads of up to 1 MB, an archive, a pause and two kills | 45,947 writes, all in the archive, and 12,607 right reads. |

A half-close ends a connection at once, so a session's close that waits behind a pipeline is mostly lost with it, and the session is left to expire.

Our first two runs of `restore` named a moment before the first base was written, and were rightly refused.

## Read, or not tried

We read the parsers of times, amounts and subnets, and the last hours' changes to the resolver's ring, the stream's reader, the standby, admission, large reads and TLS. We found nothing there.
We guessed wrongly that a large read which goes on after a miss could remember a wrong reply.

Not tried: a full disk, sessions imported from a real ZooKeeper, the AdminServer's lists, evictions across a restore, and settings files.
