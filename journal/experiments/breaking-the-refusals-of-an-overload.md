# Breaking the refusals of an overload

2027-01-11 · current

**The problem.** The fixes for [long frames](../bugs/sessions/bug-long-writes-lie-unread-until-their-sessions-expire.md), [slow disks](../bugs/capacity/bug-slow-disks-collapse-a-busy-crowds-rate.md) and [reconnects](../bugs/capacity/bug-an-overloads-reconnects-keep-it-collapsed.md) had had no second tester. A model that had not written them tried 0ac636c3, with [the same rig](combining-the-limits.md) and no steal.
It added [stock Java clients](combining-the-limits/Refusals.java) whose every write creates a znode of its own, which they look up afterwards. Each figure is of one run, unless it says otherwise.

## What did not hold

**A connection that closed during a long write kept its turn for good.** It first showed under sets of 100 kB behind a backlog. Nobody expired, but in two runs the rate fell to 4 and 99 a second. With a third of that load it stayed at 10, on servers that were half idle.

`Account.whenClosed` keeps one task, and `Holding.awaitBulkWrite` returns its turn by it. The new timer of `WritingStep` overwrote that task, both when it was set again and when it was cancelled. So the fix had made a worse bug than the old one, and one that needs no overload:

    KEYS=2000 play.py bin/signalbox 'up 1 1; A open big n=200 t=10; A rate big r=200 mix=large; wait 3; disk 100; wait 1;
      A sever big; wait 1.5; A sever big; wait 1.5; A sever big; wait 1.5; A sever big; wait 1.5; A sever big; wait 1.5;
      disk 0; A rate big r=20; wait 6; A open fresh n=5 t=10; A rate fresh r=10 mix=large; wait 5'

After that no long write was answered, even for new sessions. All were on 0.6.0, without the `sever` steps, and on a build whose timer left that task alone. It [has been fixed](../bugs/capacity/bug-a-closed-connection-kept-a-long-writes-turn.md).

**Sets of 100 kB behind a backlog still expire live sessions.** That mended build did 4,500 a second in the last 10 s, but 29 of 8,000 sessions expired, where it had been 264 and 813. The four that we looked at had been hung up on first, as thousands of others were. We had no time to repeat it.

**A refusal leaves gaps in a pipeline.** In the first run below, 492 writes took effect behind a refused one, though they were made before the client's callback had told of that refusal. The guarantees allow it, but a retry then lands behind them.

## What held

No answer was wrong in any run, and no session expired in these.

| What was done | Outcome |
|---|---|
| Syncs of 400 ms, heaps of 400 MB, 3,000 sessions and 5,000 sets a second | None of 19,304 refused creates and multis had an effect. Clients with one call at a time had no refusal. The crowd did about 2,300 a second and left 7 times, where on 0.6.0 it did about 700 and left 7,000 times. We cannot tell which refusals were for memory. |
| All three store nodes paused for 2, 3.5 and 5.5 s under 4,000 calls a second, with T = 10 and 4 s | No refusal. The stock clients were disconnected 253 times, and 242 times on 0.6.0. |
| Syncs of 400 ms over TLS, with 60,000 a second on offer | 4,400 to 6,000 a second, where it had been about 100. But 60 to 200 still left each second. |
| One of three servers killed, with 90,000 a second on offer | 13,000 to 21,000 a second, where it had been 4,700 to 11,000. But 300 to 480 left each second, for all the 40 s, and hardly any call was refused. |

The fixes changed no existing test. We did not try the loss of the store's leader, other clients than Java's, or logins and closes among refused calls.
