# Four times the machines

2027-01-10 · current

## The question

Does a server carry as much when it must wait for four times as many real machines? 0.5 gave at most [2.7 times the peak](the-redesign-on-separate-machines.md#scale-with-the-new-resolver) for four times the cores, but its smaller cluster was never saturated, and admission may have capped the larger.
Since then [admission](../decisions/capacity/admission-over-a-slow-store.md), the leader's thread and the sends have been rebuilt, and shown on one machine. One machine cannot show this: the larger cluster has 156 cores, and no simulation knows the tails of its network.

The smallest test has three voters without data, all of four cores. First they get three data nodes and six servers, and then twelve and 24. Each server has 5,000 sessions, 250,000 znodes and a load machine. Both sizes are saturated, and the store's power is cut once under load.

## The machines

They are virtual machines on shared AMD EPYC hosts, whose speeds differ by up to a factor of two. Their traffic goes through tunnels that use their own cores at a higher priority than ours. At any time the host stole one or two cores from a few of them.
Servers had `server.loops=2`, and voters `store.front-loops=2`. Each load machine had three cores, and its sessions began on two servers. A stage lasted 15 s after 5 s of warming up.

[One script](four-times-the-machines.sh) starts a machine's part, [one](four-times-the-machines.py) samples its threads, and [one](four-times-the-machines-report.py) prints the tables. [A patch](four-times-the-machines-windows.patch) logs the admission windows.
The *bare trip* is a round trip from a load machine to a server, and the *bare write* is [eight small messages by a write's route](the-redesign-on-separate-machines.py), both during the load.

## First runs: 3.0 times

These are of e2fa180b, twice at each size. Latencies are p50 / p99 in ms.

| 3 data nodes, 6 servers; offered | 60,000 | 90,000 | 120,000 | 135,000 | 150,000 | 180,000 | 200,000 |
|---|---|---|---|---|---|---|---|
| Acknowledged | 60,048 | 90,887; 89,918 | 119,063; 120,625 | 134,782; 134,200 | 129,551 | **144,712** | 134,980 |
| Write | 22 / 49 | 37 / 1,245; 34 / 330 | 67 / 1,044; 52 / 1,696 | 102 / 729; 138 / 2,040 | 819 / failed | 1,475 / failed | 3,867 / failed |
| Bare trip | 3.1 / 12 | 5.7 / 66; 6.7 / 96 | 9.8 / 479; 9.0 / 281 | 11 / 155; 15 / 917 | 14 / 1,085 | 21 / 3,328 | 32 / 6,755 |
| Bare write | 12 / 29 | 20 / 146; 18 / 132 | 28 / 543; 23 / 383 | 28 / 217; 38 / 1,008 | 37 / 1,112 | 48 / 3,308 | 62 / 6,882 |
| A loop's window for writes, MB used of its size | 1.3 of 8.4 | 3.3 of 8.4 | 6.4 of 10 | 8.8 of 9.8 | 11 of 15 | 10 of 21 | 9.4 of 22 |

| 12 data nodes, 24 servers; offered | 200,000 | 300,000 | 420,000 | 480,000 | 540,000 |
|---|---|---|---|---|---|
| Acknowledged | 200,124 | 298,374; 299,645 | 404,932; 406,503 | 430,249; **435,644** | 418,515 |
| Write | 50 / 586 | 63 / 1,229; 79 / 5,145 | 283 / 8,520; 426 / 7,504 | 541 / failed; 573 / failed | 1,679 / failed |
| Bare trip | 4.7 / 54 | 6.3 / 52; 6.6 / 76 | 12 / 115; 9.4 / 66 | 11 / 79; 12 / 77 | 11 / 77 |
| Bare write | 24 / 157 | 27 / 205; 32 / 219 | 45 / 328; 42 / 215 | 42 / 276; 49 / 223 | 46 / 336 |
| Window | 2.9 of 8.4 | 5.0 of 13 | 15 of 31 | 15 of 25 | 13 of 33 |

**Four times the servers and data nodes gave 3.0 times the peak,** with the same three voters. A server carried 24,100 and 18,200 writes a second, where 0.5's had carried at least 13,600, and 9,100, on other hosts. The 156 cores carried more than 0.5 did on 254.

At the small size's overload, **353 live sessions expired.** The servers had heard nothing from them for a whole timeout. The tunnels were dropping packets (57,005 at the one server that we looked at), and a bare trip's p99 was 1 to 7 s, so TCP's back-off is the likely cause. We captured no packets to prove it. No other answer was wrong in any run.

### Where the rest goes

Both sizes end at the servers' machines, which had about 0.6 of their four cores idle. No thread of the store was near full: the resolver took 0.62 of a core, the leader's main thread 0.28, and a data node's 0.47.

| µs of a server's machine for a write, at the peak | Small | Large |
|---|---|---|
| Our process | 71 | 88 |
| Tunnels and the rest of the kernel | 62 | 82 |
| Stolen | 10 | 16 |

At an equal 12,500 writes a server, ours took 1.14 against 1.25 cores, and the tunnels about 1.1 against 1.35. A server of the large cluster sends to fifteen nodes in each beat in place of six. And the busiest znodes get four times the writes: 7% of commits conflicted at the peak, and 7% of writes were forwarded to an owner.

### The power cut

All fifteen store nodes lost power at 300,000 writes a second, and with it what they had not synced. They were started 2 to 3 s later. **No acknowledged write was lost.** The store served again 11 s after their start.

That was past the 12 s after which clients hang up, so all 120,000 reconnected at once, with 1.4 million watches. The servers took another 20 s to be back at the offered rate, and after 75 s the backlog had not yet gone.
**65 clients gave their sessions up** for want of an answer within 24 s. Two nodes whose cores were being stolen replayed for 35 and 55 s, and the store served without them.

## The second question: fewer packets

A server sends to every store node at least every 4 ms, even while an answer takes ten times as long. Would a gap that grows with the answers' time win back what the tunnels take? Only machines whose packets are dear can tell. So both sizes run again, with and without [that change](four-times-the-machines-wider-gap.patch), in turn on the same machines.

This is 18aff2e7 on a second set of machines, with one run of each. At 100,000, two of the six servers already had only 0.4 of a core idle.

| Most acknowledged | As it is | With the wider gap |
|---|---|---|
| 3 data nodes, 6 servers | 122,280 | 138,660 |
| 12 data nodes, 24 servers | 383,840 | 389,111 |
| Ratio | **3.1** | 2.8 |
| Large, at 320,000: a server's cores for us, and for the tunnels and kernel | 1.43, 1.43 | 1.34, 1.39 |
| There, the write p50 and the bare trip's, ms | 168, 10.2 | 188, 8.1 |

No answer was wrong, and no session expired. **The wider gap was not kept:** the large cluster gained 1%, which is less than two runs differ by. The small one's 13% may be real, but that run came second and lost less to the host.

Both sizes carried 12 to 16% less than on the first machines. The code had changed too, so these runs cannot say which of the two did that.

## What is left

The goal of 3.4 is missed. What we know of the gap is on the servers' machines, and not in the store: the busiest znodes' conflicts and forwarding, which grow with the whole rate, and the hosts, which starve some of 24 machines at any time. Sessions stayed where they began, since `server.rebalance` is off by default, so a starved server's backlog was not shared.

## Wrong guesses

That six servers would saturate near 85,000, as 0.5's figures suggested. The first run offered up to 135,000, and never saturated them.

That the packets to the store were most of what a large cluster's server pays extra.

## The third question: the release

Does release 0.6 still scale as e2fa180b did, and where between the two sizes does a server's share fall? The servers' sends and the store's disk work and restart have changed since, and the manual may publish only figures of the released code. One machine cannot answer this, for the reason at the top. The smallest test is the same cluster, grown from 6 to 12 and then 24 servers, and saturated at each size.

### The answer: 1.8 times for twice the machines, and an estimated 3.0 for four times

This is the release tarball of 07f580b0, without the patch that logs the windows, on a third set of machines. Each run began on an empty store.
**The largest size has no counted peak, and the power was not cut.** Both of its runs were stopped before their report, as told [below](#what-went-wrong).

| Data nodes; servers | Offered in overload | Acknowledged a second | A server's share | Times the smallest |
|---|---|---|---|---|
| 3; 6 | 165,000; 180,000; 200,000 | 119,335; 122,694; 112,058 | 19,700 | |
| 3; 6, again | 135,000; 145,000; 155,000 | 116,813; 122,094; 118,265 | 19,800 | |
| 6; 12 | 250,000; 270,000; 290,000 | 205,317; 218,105; 226,019 | 18,000 | **1.83** |
| 12; 24 | 500,000; 540,000; 580,000 | *estimated* 324,000; 285,000; 204,000 | *11,300* | *2.3* |
| 12; 24, again | 400,000; 420,000; 440,000 | *estimated* 338,000; 351,000; 369,000 | *14,700* | *3.0* |

Shares and ratios are of the means. The first run of 24 servers also had a stage at 400,000, with an estimated 339,000.

**The goal of 3.4 is missed again.** It needs 403,000, and in no stage of the last run did more than 385,000 writes a second end, failed ones included.
A server's share fell by 9% in the first doubling, and by about 19% in the second. The second run of 24 servers was offered the least for each server, and had a shorter warm-up.

The smallest size equals the 122,280 of 18aff2e7, and is 15% below e2fa180b's best. No older build ran on these machines, so we cannot say whether the code or the hosts did that.

At an equal 10,000 writes a second for each server, p50 / p99 in ms:

| Servers | Write | Bare trip | A server's cores: ours; tunnels and kernel | Most cores stolen from a server |
|---|---|---|---|---|
| 6 | 30 / 248 | 4.2 / 48 | 1.16; 1.46 | 0.3 |
| 6, again | 46 / 1,343 | 7.3 / 90 | 1.27; 1.29 | 1.1 |
| 12 | 45 / 289 | 6.3 / 45 | 1.18; 1.46 | 0.8 |
| 24 | p50 unknown; a second's p99 rose from 2 s to failed | 8.4 / 169 | 1.26; 1.52 | 2.3 |
| 24, again, with a backlog from its warm-up | p50 unknown; a second's p99 was 5 to 10 s | 10.5 / 240 | 1.38; 1.55 | 2.0 |

The first run of 24 servers did not hold even this rate. One server lost 2.3 cores to its host. Another had no idle time, spent 0.8 of a core compiling, and sent a quarter of what the rest did. That machine was also the slowest in the second run's last stage.

At the best stages the servers' machines were the limit, with 0.4 to 0.6 of a core idle. The resolver took at most 0.21, 0.37 and 0.59 of a core at the three sizes.
The fall to 204,000 was different: the servers had 1.3 cores idle, while the hosts stole about two cores from each of three data nodes. Those nodes probably set the pace, but these runs cannot separate that from the deeper overload.

### Expired sessions

**Live sessions expired in every run,** all of them in or just after a stage of overload:

| Servers | Live sessions that expired | Audit of all znodes and events |
|---|---|---|
| 6 | 129 and 4, of 30,000 | Passed twice |
| 12 | 23 of 60,000 | Passed |
| 24 | At least 130 and 13, of 120,000 | Not reached |

The servers logged that these clients were silent for a whole timeout. At 6 and 12 servers, TCP on a server's machine resent 900 to 1,400 segments a second in overload, and a bare trip's p99 was 0.9 to 9 s. So back-off is again the likely cause, and again unproved. At 24 servers that p99 was under 0.6 s, which supports it less.
No other answer was wrong, as far as each run got.

The 24 servers also expired 1,014 and 627 sessions that no client missed, nearly all about one timeout after the sessions were opened. A client gives a handshake the timeout divided by the number of servers, here 750 ms. So these were probably sessions whose handshakes had been abandoned.

### What went wrong

The runs of 24 servers had time limits, to bound their cost, and both limits were too short. We had allowed for the earlier runs' pauses between stages, of 6 to 9 s, and the backlogs now took 10 to 27 s to drain.
Both were stopped in their last drain, and the second used what had been set aside for the power cut. All the runs took 72 core-hours.

`bench fleet` writes its report only at the end, and its line for each second counts failed and unsent writes with the acknowledged ones. So the estimates come from the bytes that the servers' machines sent, at 3,300 for a write:

- In the nine counted stages of overload, a write took 3,231 to 3,345 bytes. At 24 servers, 18aff2e7 had taken 3,114 to 3,160, which would make the estimates about 5% higher.
- Where a second's p99 is a number, under 1% of its writes failed. The last run's first stage had only such seconds: they give 263,000, and the bytes 265,000. The first four seconds of its last stage give 363,000.

Next time, give the largest size fewer stages, let its run end by itself, and have the load generator write each stage as it ends.

Two wrong guesses: that six servers would peak near 145,000, which made the first run's overload too deep, and that a milder one would then raise the peak. It only expired fewer sessions.
