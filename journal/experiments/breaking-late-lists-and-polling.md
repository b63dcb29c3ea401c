# Breaking late watch lists, polling and a slow server's return

2027-01-10 · current

A model that wrote none of it read 2d846b3a, 68730e1c, 598691b2, 1faf4df7, 0064e25f and aa44e4ad, and ran [its own programs](breaking-late-lists-and-polling/) against real processes for half an hour, mostly on five or ten cores. "Before" is da3f6a04.
**It found an older way in which stock Node.js loses an event,** and that sound servers withdrew after shared stalls.

## Node.js loses a protected event behind its late login

After a reconnect Node.js sends its waiting calls, then its login, and then its list. `late-login.js HOST:PORT` delays those frames, and keeps their order. Each row came out alike in three runs of three, both before and on 30c60224. No fix had been tried when this was written.

| The login is | What happens ahead of it | The event |
|---|---|---|
| 0.3 s late | `exists` sets a watch on a missing znode, which is then created with a digest ACL. | **`CREATED` is lost.** |
| | The same with an open ACL, or if it is created after the login. | It comes. |
| Behind 1.5 T of calls | A watched, protected znode is deleted, and a later `exists` asks for a watch on it too. | **`DELETED` is lost.** |
| | The same, but that `exists` has no watcher. | It comes late, as is known. |

In both cases the client then reads the change. The documents say only that such an event is late. `watches.py` met both first, one of them with a login that was about 30 ms behind its read.
By reading, in the first case `SessionWatches.spend` disarms a watch that a read has armed, and nothing is retried at the login. In the second the read's `arm` clears `withheld`, and the list is then taken for old news. ZooKeeper was not run, and probably loses the first too.

## Sound servers withdrew after shared stalls

These runs used [an earlier tester's load](breaking-the-order-of-pipelines.md#finds), and stopped all four servers twice for 0.5 s.

| Commit | A server with a link of 40 ms | Sound servers, in the 40 s after the stalls |
|---|---|---|
| 247c11b0, before the fixes; one run | It stayed out. | None withdrew. |
| 1faf4df7; two runs | It stayed out. | **Two withdrew about 24 s later, for 10 to 60 s, which left one owner of four.** The write p99 stayed under 9 ms. |
| 1faf4df7; one run | There was none. | One withdrew. |
| aa44e4ad, [the fix](../bugs/requests/bug-slow-owners-came-and-went.md#with-rare-pauses); two runs | It stayed out. | None withdrew. |
| aa44e4ad; one run, with stalls of 0.3 s too | There was none. | None withdrew. |

On aa44e4ad a server that paused for 1 s in every 8 withdrew at its second pause and stayed out, and the others' p99 was 5 to 8 ms. That was one run.

**A lead, seen once on aa44e4ad.** A server with a link of 40 ms stayed an owner for 18 s, until the stalls, and the others' p99 was about 245 ms. It had withdrawn and returned within 6 s while the cluster was cold.
By reading, it had put that down to a hot znode, and so excused twice that delay for two minutes. A cold start should not earn that excuse.

## What held

**Watches.** `watches.py` puts stock Go, Node.js, Java and kazoo behind proxies that slow and break their links, and checks each frame against one writer's record. A third of the znodes are protected. Java also has a recursive watch, and some lists take three pieces.
Seven runs had 6,343 connections, 3,652 pieces of lists and 91,451 events. Every complaint was of Node.js and a protected znode. A record with 0.2% of its events dropped or doubled drew complaints for all four clients.

| Options, apart from `--clients` and `--calm` | Before | After |
|---|---|---|
| None, and `--lateness 1.6` | Not run | Nothing |
| `--lateness 1.6 --early 0.4`, and after the change `--kills` | Nothing | Nothing. One Java session expired after 13 s without a connection, with a T of 6 s. We did not trace why it was away. |
| `--lateness 2`, with one or two znodes for each client | Go got one event twice. | Nothing |
| `--lateness 0.2 --hot` | Go got one twice. | Nothing |
| `--lateness 0 --between --hot` | Go got two twice, and a reply passed one event of Node.js. | A reply passed one event of Node.js. |
| `--lateness 3 --away 2`, with only Node.js | Replies passed 31 events. | Replies passed 20. For 19 the login was over T late, and for one 2 s, which we did not trace. |

The repeat that we traced was the fixed bug, with stock Go and a list only 0.4 s behind its handshake.

**Memory.** In `memory.go` one connection restored 20,000 watches, and set and spent 240,000 in all. The server kept two `Long`s for each restored one, which did not grow and went with the connection. Its heap was 19 to 23 MB, and then 16.

**Polling.** With `poll.py` no call went unanswered, and no warm one took over 25 ms beside steady or bursty spinners. Each figure is one run.

| Load | Cores that all nodes used: before | With polling |
|---|---|---|
| Idle, with one store node and one server on five cores | 0.16 to 0.21 | 0.23 to 0.30 |
| 1,200 gets a second from one client, there | 0.6 | 2.2 |
| The same with `-XX:ActiveProcessorCount=2`, which looks like a quota | Not run | 0.9 |
| The same on one core | 0.34 | 0.45 |
| Idle, with three store nodes and two servers on ten cores, soon after a load | 0.9 to 1.0 | 1.0 to 1.1 |
| 1,000 gets a second from 200 clients, there | 2.0 | 4.3, of which the store nodes took 3.3 |

A silent session's ephemeral went after 5.6 s with a T of 4 s, with or without polling. On one core the waits were alike once the code was warm.

**Sends that give way.** The earlier load ran five times with 3,000 sessions and 21,000 calls a second: calm, with faults, with large values and with TLS. Its 5.5 million replies drew no complaint. But a trace of one server saw sends give way only 7 times in 8 s, so that path had little use.

## Not tried

- A real CPU quota, since that needs a change to the machine's control groups. By reading, a quota is missed if it is set after the start, or rounds up to all the cores.
- A loop so full that its sends keep giving way.
- Go with persistent watches, the C client, SASL, an import, FoundationDB, and a roll beside 0.6.
