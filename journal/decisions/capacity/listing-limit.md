# A limit for a lost rack that throttled the main job

2027-01-05 · current

## Problem

The round's closing runs put `daf27398` and version 0.1 on the same 128 cores. At 150,000 writes a second the new code had the lower median, but a write p99 of 844 ms against 212.
Its **read** p99 was higher still, at 963 ms, though a read needs fewer trips than a write. That suggested a queue for reads alone.

On the slowest server a read took 370 ms on average, while its calls to the store took 25 to 32. Two counts of its heap showed 2,445 and 3,200 listings waiting.

A read that sets a watch again goes through a pool with 192 places in each loop, so that [a herd](../watches/herd.md) cannot crowd others out. `92fec804` had made a listing take eight of those places, to
[shield bystanders from a lost rack](../../measurements/cpu-of-a-write.md#a-lost-rack). That was measured on one machine, where a trip takes a millisecond or two. With two trips of 25 ms, the 24 listings that fit are only 480 a second for each loop.
The rest queued, and their sessions' writes waited behind them.

## Options

We replaced the class in the running servers, under an unchanged load, so that the machines and the compiled code stayed as alike as they can. Each figure is the median of the p99s of single seconds, in ms.

| in order | seconds | write p99 | read p99 |
|---|---|---|---|
| Eight places | 109 | 487 | 582 |
| **One place** | 93 | 253 | 172 |
| One place, in a pool of 768 | 39 | 549 | 350 |
| One place | 39 | 1,114 | 790 |
| One place, and the limit on transactions under way fixed at its highest | 39 | 426 | 324 |
| One place | 39 | 987 | 721 |
| Eight places | 39 | 827 | 946 |
| One place | 43 | 1,524 | 1,204 |

The short stretches rank nothing. Most began with a backlog, probably because a replaced class is compiled again, and these servers had too little CPU left to clear it. What holds in every row is that reads were slower than writes only with eight places.

We also thought of limiting listings by rate, which would not depend on the store's distance. We had no time left to measure it.

## Choice

A listing takes one place again, as in version 0.1 (`534fdf96`). On the same machines, a fresh sweep then had a write p99 of 69 ms at 100,000 where it had had 206, and 207 ms at 150,000 where it had had 844.
Those are single runs 25 minutes apart, and the first had a change of leader at 100,000. The price is what the eight places had gained: bystanders' p99 during a lost rack, which was then about 125 ms against 205. On a crowded host it has since been [309 to 399 ms](../../measurements/results/one-machine/final.md).

## Wrong guesses

- **That a count of reads under way limits their cost.** It limits their rate to the count divided by the delay. A limit that was tuned over loopback became a bottleneck where trips took ten times as long.
- **That the crowded hosts alone explained [the earlier ten minutes](../../measurements/main-job-second-round.md), with their p99 of 7.8 s.** That commit had this limit too. We cannot say now how much was due to it.

## What is left

The row with a fixed limit on transactions recovered soonest. `ConcurrencyLimiter` lowers that limit when work takes over 100 ms, which on a starved server may prolong a backlog. One stretch of 39 s is no evidence, and the limit
[is there for overload](overload.md), so we left it.
