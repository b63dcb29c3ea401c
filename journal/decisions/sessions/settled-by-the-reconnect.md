# Settled by the reconnect

2027-01-08 · current

A first attempt now takes [two syncs](a-resumption-in-two-syncs.md), so fewer clients need the third.

**The problem.** [The early answer to a resumption](an-early-answer-to-a-resumption.md) left before the commit that fences the old connection. So a write that had ended in `CONNECTIONLOSS` could land after its client was back, and after another session had looked for it in vain.
Version 0.3 had settled it by then. `RandomPipelineTest` found this, and the test and the promise were both changed to fit. Both are as in 0.3 again.

The answer must follow a committed fence. Nothing less will do: the old write may already have its place in the order, and no fresh read shows it until it is synced. But the fence need not be this handshake's own.

## Options

We built only the last.

| Option | Verdict |
|---|---|
| Always wait for the commit, as 0.3 did. | Curator with twenty addresses loses its session at syncs of 200 ms. |
| The first attempt commits a fence alone, and the second is answered on that. | A patient client pays two commits, unless the server guesses who is impatient. And two attempts can both find the fence. The earlier may then attach, and serve a write that was sent behind its handshake, after the later has been answered. |
| A server notes that it never admitted an attempt. | The same race, and an attempt that comes between the attach and the note starts it all again. |
| **Answer early only behind an attach whose writes are gated.** | Chosen. It adds no commit and no rule for writes. |

## The choice

The first abandoned attempt fences the old connection. The second knows nothing of the first, so it is *suspect*, and `WriteGate` holds its writes until its client pings. Its heartbeat now says so, with eight bytes of the password that it showed.
A third that shows the same password has read neither answer, and so has pinged on neither. Any other attempt under way is suspect too. So nothing can write, and it is answered at once.

Two kinds of password cannot show that. One that an application has saved comes with no zxid, and waits for its commit. One from ZooKeeper never changes, and is answered early only while the gated attach is younger than a client's first ping can be, which is 2.7 s at T = 10 s.

## Measured

Three store nodes and two servers as processes, on six cores of a crowded machine. Each client lists each server ten times, and has T = 10 s and an ephemeral. A third of the Curator clients were idle, a third wrote in turn, and a third sent five writes a second without waiting.
Half the kazoo clients had a login. Each row is one run.

| Syncs, fault | Curator 5.9: moved, lost its session | Longest suspension | kazoo 2.8: moved, back |
|---|---|---|---|
| 200 ms, kill | 12, 0 | 5.7 s | 6, 6 |
| 500 ms, kill | 14, 0 | 6.5 s | 8, 8 |
| 200 ms, pause | 10, 0 | 6.9 s | 5, 5 |

At 500 ms, the four that moved and did not wait for their writes were suspended every 6 to 8 s until the run ended, and had only four or five writes in all. At 200 ms two of eight were suspended once more, and then wrote.

## What it costs

- A client whose share of the timeout is less than three syncs needs three attempts in place of one. With 100 ms for each and syncs of up to 500 ms, it is still back within the 4 s that `EarlyWelcomeTest` allowed before.
- Its first write then waits for its first ping, a third of its timeout. If it keeps sending and so never pings, it gets `CONNECTIONLOSS` and reconnects, until the disks are quick again. It keeps its session meanwhile.
  To open the gate after some time would trust the network not to hold up an abandoned write. To refuse writes without hanging up would leave a hole in a pipeline.
- Nothing is answered early until the upgrade is confirmed.

A patient client gains: it is no longer answered and then hung up on when two of its reconnects fall within one slow commit.

**The tests.** `EarlyWelcomeTest.aWriteThatLostItsConnectionIsSettledOnceTheSessionIsBack` and `soIsOneBehindAnEarlyAnswer`. That class's other cases now give up two attempts first.
The history checker had never checked this part of *durable*, which is why no seed found it. It does now.
