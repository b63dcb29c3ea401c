# The order of a loop's work

2027-01-10 · current

## Problem

Models that pushed 0.6 to its limits lost live sessions in five ways, where ZooKeeper on the same cores only got slow. Nobody owned the order of a loop's work, or bounded one piece of it.
Whoever had work first won, and what keeps a session alive waited behind what could wait. [The rule](../../../server/flow-control.md#the-order-of-a-loops-work) that replaces that has five parts. This entry has the options for each.

All runs below had one store node, two servers and the load on a core each, beside other work on the machine's other cores. Each figure is of one run unless it says otherwise. The figures of 0.6 are from the models that tested it.

## Events that thousands share

A lost rack of 60,000 ephemerals under 5,000 recursive listeners is 300 million events. Two cores make about 5.5 million a second, so the listeners are a minute behind however it is done.

| Option | Verdict |
|---|---|
| Slice the handing out | It holds back the watermark, and with it every reply. Not built. |
| Keep the cursor at the last event that was sent | The cursor is a read version, and one update can have 25,000 events. So the cursor runs ahead, and a round of retention asks how far events have gone. |
| Queue a reply with its whole backlog, as before | 5,000 listeners with one call each would hold 13 GB. So the reply waits in the line, though its call is executed at once. |
| **One log for each watch and loop, and slices in turns** | Chosen. Only a subscription's oldest change is in its session's queue, so nothing that merges, replays or waits for a list had to change. |

A task that gives itself again gets the whole loop, since Netty looks at the time only after 64 tasks. So slices go by `Loop.executeNextTurn`, and a turn's budget is the time that all else has taken since the last, from 1 to 16 ms.

That left the servers well, and moved the trouble to the listeners. Their one core took 2.9 million events a second, the rest gathered in sockets, and their pings came late.

| Step | Listeners lost, of 5,000 | |
|---|---|---|
| 0.6 | 2,725 to 4,345, in three runs | Up to all 100 bystanders too. |
| Slices | 158 and 36 | The kernel held 3.6 GB, and some listeners did not run for 26 s. |
| The kernel keeps only a slice unsent | 0 and 2 | 1.6 GB. The rest lay in the listeners' own sockets, which grow. |
| The line rests while a sixteenth of the crowd is out of it | 1,364 and 1,041, over the whole backlog | It settled just under that mark. Only a few pings are late even when all are seconds behind. |
| **It rests for 10 s once a 128th is stalled** | 0 | The rate swung between 2.9 and 1.6 million a second. We then made that 30 s, and counted only late pings. |

The test that failed was this one, made after each turn:

    return places >= MIN_CROWD && places - waiting.size() > places / 16;

A fixed window for each ping would have needed no signal, but by arithmetic takes the fastest listeners 85 s for what now takes 55. To rest always would make every burst three times as slow.

## Busy clients that hear nothing

A round of whole batches took longer than 2T/3. An unasked pong, or one that passes events, had been shown to help, but the first breaks clients that match replies by order and the second is a lie.
Short batches for all would cost the rate that batches gain. So a waiting batch has a deadline, T/3 after its client's last frame. While any is past, batches are cut to four calls, and every other turn goes to the latest.

| 8,000 sessions, T = 10 s | Jobs a second in the second half | Left their connections | Lost |
|---|---|---|---|
| 0.6, offered 60,000 | 1,500 to 4,600 | 500 a second | 0 to 767 |
| Now, offered 60,000 | 23,700, against 29,500 in its best ten seconds | 4 | 0 |
| Now, offered 90,000 to 144,000, which is all that the load could | 21,300, against 23,200 | 0 | 0 |

We first gave only the first queue a deadline. A test in virtual time still had silences of 9 s, because reads that need a second trip wait again, in a lane.

**What stays.** Over syncs of 400 ms, 1,200 deep pipelines that began at once on one loop had a silence of 6.7 s, since the room lets in 285 batches a second until it has grown. Writes that are forwarded to an owner have no deadline there.
Overdue batches have since been [let past the room](../../bugs/capacity/bug-slow-disks-collapse-a-busy-crowds-rate.md).

## Restoring watches

A server with 5,000 sessions of 300 watches each is killed, at T = 10 s. Restoring those takes the other's one core over 24 s.

| Step | Sessions lost | A stock client's slowest write |
|---|---|---|
| 0.6, with 100 watches each | about 2,000 | |
| Restores take turns, 8,000 watches at a time | 67, and 0 | 6.0 and 5.8 s |
| New sockets get as much of a turn as all else took | 0 | 4.2 s |
| Restores keep a sixteenth of their room beside eight handshakes | 0 | 3.4 s |

Our wrong guess was that the handshakes waited in the store. They waited to be read: a loop took in 32 sockets a turn, and a turn lasted for 64 heavy tasks.
A session's size is not known before its first read. To ask every session for a page's room would let eight go at a time, so one that finds the lane full reads 16 rows, and goes on without a turn if those are all.

## A full backlog

| Option | Verdict |
|---|---|
| Close the worst holders, as before | Each frees a hundred calls, and costs a handshake and a restore. The rate fell from 17,000 to under 1,800. |
| Stop reading for a while | A socket holds megabytes, so a short pause pushes nothing back, and after a long one [the living and the dead look alike](a-dead-clients-backlog.md). Not built. |
| Refuse with `THROTTLEDOP` | Curator does not retry it, and Node.js dies of it. |
| **Refuse the newest with `OPERATIONTIMEOUT`, in their turn** | Chosen. 28,800 a second, and nobody was hung up on. |

We had once rejected refusals, since a later call could succeed after an earlier one was refused. So a connection refuses all calls until its last refusal is answered, which is what a reconnect did. A connection with a sixteenth of the pool is still closed.

## Costs

- A backlog of over some sixty events waits for the loop's next turn.
- Shared changes may take half of the room for buffers. Past that, the slowest listeners reconnect.
- A client that is paused for over 3T/4 while it gets events now finds its connection closed.
- A close amid a long backlog gets no reply. Its session ends all the same.
