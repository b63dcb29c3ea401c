# Seeds without marks

2027-01-08 · current

**The problem.** Pings, heartbeats, lists of watches and resumptions were changed on one day, and the history checker with them. Nobody had run all of the simulator's tests on the result.
Seed 112 and a few new seeds had broken *prompt-cleanup*, untraced. Two seeds that were expected to fail now passed, only because every run had changed. This is the second reading of those changes, by a model that wrote none of them.

## What the failures were

| Seed, on the commit where it failed | Cause | Now |
|---|---|---|
| 112 on 98f7d1ba, and with both options 920355 on feb1e387 and 930212 on b24fed99 | A client was cut off with a batch waiting. The recorder's end of its link took the replies, for 5 to 9 s, and each was [a heartbeat](../sessions/a-served-call-is-a-heartbeat.md). | The server was right. All three runs, repeated with the checker below, pass. |
| 20824001245 and 20824001493 on cb78f24f, 0.1 and 0.2 s late | Syncs of 490 and 417 ms. A commit of the built-in store takes up to three syncs, where we had said two, so this is past [the capacity](../sessions/deadlines-within-a-capacity.md). | They run unmarked. `SlowCleanupTest` aims at the case. |
| 930039 with both options | A Go client with no watch waited 15 s for its second ping, [as is stated](../watches/where-a-list-of-watches-ends.md). | The checker allows just that wait. |

`SlowCleanupTest` lets 24 holders die in turn while the disks turn slow. With or without a paused server, the latest event of three seeds came after:

| Sync | Slowest commit | Lock gone | Allowed |
|---|---|---|---|
| 330 ms | 1.01 s | T + 3.7 s | T + 5 s |
| 417 ms | 1.27 s | T + 5.07 s | T + 5.25 s |
| 500 ms | 1.52 s | T + 5.48 s | T + 6 s |

## How the checker judges

**Replies that nobody saw.** The first answer to seed 112 was to count a client with two unanswered calls as alive until its link closed. But a server closes that only after T + 1.5 s, so the deadline about doubled, for any client that dies in the middle of its work.
Now the recorder notes each frame that it drops (`Entry.Lost`), and only a reply that really arrived counts. A trace shows those frames too.

**The capacity.** The options were to leave the 5 s for every disk, to go by the syncs on record, or to go by the commits. The first fails about one seed in a thousand for no fault. The second excuses a cluster with one slow disk, whose commits are quick.
So the simulator times the servers' commits, and the checker allows T + 1.5 s and three of the slowest during that silence, if that is more than 5 s. A commit counts only while disks are slow, and for 3.1 syncs at most, or a paused server would excuse anything.
At the slowest disks that the simulator has, that is 1.15 s more than before. `chaos` times no commits, and is judged as before.

**A resumption's answer** had come to count for 2T/3 always. But a server answers ahead of its commit only after 50 ms, so an answer within 30 ms counts for T again. `service` never stopped asking for T from a server that no fault touches.

**Go without a list** may wait past the 10 s of `service`, until 5 s after its second ping, if it once had a watch. A shorter wait in the server would be one more guess by time.

## The second reading

| Change | Verdict |
|---|---|
| Replies that arrive count as heartbeats | As loose as the promise. One gap stays: a ping counts as behind a call only if the reply came over 5 s later, since a client cannot tell sooner. `SilentCrowdTest` and `BacklogTest` pin the exact rule. |
| Alive until its link closes, and 2T/3 for every resumption | Too loose, and tightened as above. |
| The order of pongs is checked, and Go's spare events are no longer excused | Stricter. |
| A piece of Go's may be answered out of turn | As stated. No application sees it. |
| A shrunken list gets an empty last piece where it would end full | No stock client does that, so seeds no longer reach Go's wait for its third ping. Only `WatchListTest` does. Accepted, since at 128 kB seeds would not reach it either. |
| Tests of the padding dropped, and those of backlogs ping first | They follow the new rule, with the same deadlines. `SilentCrowdTest` has the dead machine and the full socket. |
| Short first pieces became full ones | The same assertions, for what stock clients send. The short piece keeps a test of its own. |
| A busy Node.js client is answered in 12 s, not 7 | Weaker, as the guide states. That is the price of no read ahead of its event. |
| A saved password needs a ping before a write | Weaker, with an upgrade step. The test of the late write lost its mark in return. |
| Thirteen bounds from measured runs | Each asks more than a test that was expected to fail. The roundest leave under 15% to spare: 20 s for 17.5, and 50 for 45. They pin today's behaviour, and prove no bound for other sizes. |

## A wrong guess

The aimed test first showed locks at T + 6 s with syncs of only 250 ms. The locks had gone in time. The idle waiter's event was held for its next ping, which our imitation sends up to T/12 late. The waiter now keeps asking.

## The runs

| Code | Run | Result |
|---|---|---|
| 257b36df | Seed 112, and 1 to 120 | 112 passed. The rest was stopped near seed 80 for newer code, with no failure printed. |
| ebbf61fe, with the exact rule for replies | `SeedsTest` | Passed |
| The same | 940001 to 940100, with `--pile-ups --netty-clients` | All passed |
| The same | 940101 to 940300, likewise | All passed |
| 24a17549, with the whole checker | All 58 tests of the simulator | One failed. `ReportTest` raced with the start of the logging, which 86deb653 had just mended. |
| 737d45de | All 58 again | Passed |
| The same | 930039, and 950001 to 950060, with both options | All passed. The run of 930039 had changed by then, so only `ServiceTest` shows that allowance. |
| The same | 960001 to 960100 with no option, and 970001 to 970120 with `--pile-ups` | All passed |

That is 580 new seeds, too few to show a failure of one in a thousand.

**Not traced.** 910245 and 910289 were under 0.1 s late on a working copy whose commit we do not know, so we could not repeat them. The commits of the two old slow-disk seeds were not timed: we infer their cause from the aimed test at the same syncs.
