# Combining the limits

2027-01-10 · current

**The problem.** The order of a loop's work had been tested one limit at a time, and the speed work came after that. A model that had written neither combined them, on real processes of ec34eee4.

## The rig

[play.py](combining-the-limits/play.py) takes a list of steps. Each server has one core and 2 GB, the store one or two cores, and the load the rest of seven. T is 10 s, but 18 s for most runs' listeners.
[The crowd](combining-the-limits/crowd/main.go) has the stock Java client's timings, and 50 [stock clients](combining-the-limits/Auditor.java) took part in nearly all runs.
Every frame is [checked as it comes](combining-the-limits/crowd/audit.go): replies in turn, no zxid that falls, and no one-shot event without its watch. Up to 280 sessions also check that no read is stale, and that it shows just the changes that their events have told. With `DOCTOR=drop` it drops some events itself, and then did complain.

The machine was shared. The host mostly stole under 2%, but other programs were on these cores in parts of four runs. One core makes cold code matter far more than it would on a real server. Each figure is of one run.

## What did not hold

| Bug | The steps after `up 1 2` and `A open fleet n=8000 t=10`, with its options |
|---|---|
| [Long writes lie unread, and their sessions expire](../bugs/sessions/bug-long-writes-lie-unread-until-their-sessions-expire.md) | `window=60`, with `MEMORY=4g`. Warm up, then `A rate fleet r=60000; wait 15; A rate fleet r=3000 mix=large; wait 30`. The control has `bytes=60000` and `r=5000`. |
| [Slow disks collapse the rate](../bugs/capacity/bug-slow-disks-collapse-a-busy-crowds-rate.md) | `watches=10 window=200`, beside a few modest clients. Warm up, then `A rate fleet r=60000; wait 20; disk 400; wait 60`. |
| [Reconnects keep an overload collapsed](../bugs/capacity/bug-an-overloads-reconnects-keep-it-collapsed.md) | `watches=10`, then `A rate fleet r=6000; wait 10; A rate fleet r=200000; wait 40`. `ZOOKEEPER=1` is the comparison. |

To warm up is `A rate fleet r=8000; wait 15; A rate fleet r=15000; wait 15`. [Another subtree's listener waits behind a rack](../bugs/watches/bug-another-subtrees-listener-waits-behind-a-rack.md) in a run like this:

    play.py bin/signalbox 'up 1 3; A open rack n=3000 t=10 ephemerals=20 dirs=1000; B open lis n=5000 t=18 listen=/e/rack;
      B open tree n=30 t=10 listen=/a; B open once n=200 t=10; java j 50 10 300 /a; B rate tree r=200 mix=audit; B rate once r=400 mix=audit;
      A open fleet n=4000 t=10; A rate fleet r=4000; wait 25; A die rack; wait 30; kill server-1; wait 60'

## What held

**No answer and no event was wrong in any run,** through all those collapses, kills and reconnects.

| What was done | Outcome |
|---|---|
| Warm servers, offered 70,000 and then 220,000 a second | Nobody left. They did 41,000 at best, 34,000 after 30 s, and 23,000 at the higher load, which is under 60% of that best. |
| Overloads of one hot znode, of multis on hot znodes, and of sequential creates | 100,000, 30,000 and 28,000 a second, and nobody left. |
| The rack under 5,000 recursive listeners, by itself and in an overload of two or three times | Nobody was lost. Its last ephemeral was last seen 12.1 and 11.4 s after its death, which is a lower bound. All were gone at 22 s, when we first counted. |
| The rack, and then a killed server, with listeners of T = 18 s and 10 s | Nobody was lost. |
| The store's leader killed and started in an overload | The rate held, and nobody left. |
| TLS in an overload, once warm | 25,000 a second, and nobody left. |
| 1,000 sets of 100 kB a second, or 8,000 reads of them, beside 20,000 small calls | Nobody left. |

## Wrong guesses

- That an overload of ten times always collapses. It depends on how warm the servers are.
- That the reconnects cause the collapse over slow disks. It came at T = 40 s too, before anybody had left.
- Our first crowd gave up its sessions after 4T/3 without a frame. In an outage of 20 s it lost nearly all, and the stock clients none. It now does so only with `givesup=1`.

## Leads

- One run lost 7,400 of 8,000 sessions and 46 of 50 stock clients at only 8,000 calls a second, 30 s after the start. All processes logged stalls of the host, and a repeat lost none.
- Sets of 60 kB at 300 MB a second were hung up on by the thousand for want of memory, where small calls are refused in their turn. Sets of 100 kB were too.
- A list of watches of over 64 kB waits in the same line as a long write. Kill a server under such sessions, beside a busy one.
- Not tried: ten times the listeners or watches, the rack under one-shot watches or on slow disks, overloads of two whole minutes, T = 18 s in an overload, servers of several cores, and a paused server. No run waited until the rack's listeners had all their events, so their count was not checked.
