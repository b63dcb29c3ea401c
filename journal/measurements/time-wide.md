# Timing many kinds of work, and taking TLS past Netty

2027-01-08 · current, but [a later entry](../decisions/requests/a-few-clients-that-wait.md) has mended what a few clients lose

## Problem

The redesign was timed almost only on the main job. Users also have TLS, logins, ACLs, large values, wide directories, pipelines, multis, Curator's locks, and often just a few threads that each wait for an answer.
We did not know whether any of those had got slower, or how they stood beside ZooKeeper.

## What we found

- **Nothing is clearly slower than in 0.3.** In the first survey some rows with large values or deep pipelines were, by up to a quarter. None of those that we ran again was, but that run of 0.3 met a busier machine.
- **Pipelines of small requests are two to four times as fast as ZooKeeper's.** With TLS, for which ZooKeeper and its client use Netty, we are level or slower.
- **Up to 128 clients that each wait for an answer are not faster than with ZooKeeper.** On a quiet machine their reads are level, their sets 0.6 to 0.8 times, and a contended lock 0.4 times.
- The furthest behind are getAllChildrenNumber, at a twenty-third, and reads of large values, at a fifth to four fifths.

Two things were mended: what TLS costs, and pipelines of large reads.

## How

The driver, which has since become [the benchmark's survey](../../testing/bench/README.md#the-survey), uses the stock Java client 3.9.6 and Curator 5.9.0. It checks data, versions, counts, that each event comes, and that a lock has one holder. No answer was wrong.
A workload is a name, the number of clients, and up to two numbers that the driver explains: mostly the bytes of a value and the depth of a pipeline. A script, which is now part of `bin/measure`, starts three store nodes and three servers, or three of ZooKeeper 3.9.6.

    SIGNALBOX_JAVA_OPTS='-Xms2g -Xmx2g -XX:+AlwaysPreTouch' journal/time-wide.sh "$PWD" /var/tmp/wide 12100 warm:32:20 get:8:100 pset:4:100:1000 lock:32:1
    TLS=1 SASL=1 journal/time-wide.sh zookeeper /var/tmp/wide 12100 warm:32:20 get:8:100

**Every figure here is one run**, unless it says otherwise. A cell of the driver's has operations a second, and in brackets the µs of CPU for one on all nodes together, without the compilers.

## TLS goes past Netty

A plaintext link reads and writes its socket directly. One with TLS still went through Netty's channel, pipeline, allocator and promises. In a profile of a small main job TLS added 50 µs to a write in the server, of which only 18 were in BoringSSL.

Now `BareTls` lies between Netty's handler and the socket, and knows when Netty holds no part of a record. The link then calls the same engine itself. Handshakes, records that come in pieces, and whatever waits for a full socket are left to Netty.
Plaintext clients of a port that takes both now go past Netty too.

This is the full main job on 32 AMD EPYC cores, with TLS on every link. The generator shares them, and may have gone through Netty in the second run as well. The host took up to a core from the last run, and a tenth from the others.

    bin/measure signalbox --tls --rates 40000,55000,70000,85000 --fleet '--ramp-seconds 16 --seconds 6'

| | Writes a second | Write p50 / p99, ms | Servers' µs | Store's µs | Generator's µs |
|---|---|---|---|---|---|
| 0.3 | 22,000 | 10.6 / 25.3 | 486 | 274 | 173 |
| | 30,000 | 13.8 / 26.9 | 371 | 204 | 160 |
| | 40,000 | 20.4 / 59.9 | 321 | 141 | 126 |
| Through Netty | 40,000 | 10.8 / 22.8 | 270 | 105 | 144 |
| | 55,000 | 14.0 / 29.8 | 207 | 77 | 125 |
| | 70,000 | 27.8 / 199 | 178 | 57 | 125 |
| **Past Netty** | 40,000 | 10.7 / 22.4 | 220 | 101 | 142 |
| | 55,000 | 13.0 / 32.1 | 177 | 73 | 111 |
| | 70,000 | 20.5 / 67.6 | 157 | 59 | 104 |
| | 85,000 | 84.0 / 537 | 147 | 47 | 104 |

So the change by itself saves the servers 12 to 19%. It did not raise the rate that holds 25 ms, which with TLS lies between 40,000 and 55,000: **about half of that without.**

The first version left a link open after a damaged record, which `BareTlsTest` found. Netty's engine keeps the failure to itself until it has been asked for its alert, and then for more.

## A pipeline's large nodes are read once

A step read up to 256 nodes, answered a megabyte of them, and left the rest to be read again. And nodes in chunks took a trip each, since a heavy read stopped at its first miss.
Now a step is as long as the session's last replies suggest, and a heavy read goes on after a miss until it expects a megabyte. `PipelinedReadsTest` counts both in virtual time.

| | Scans before | After | Trips before | After |
|---|---|---|---|---|
| 2,000 nodes of 16 kB | 7,530 | 2,145 | 40 | 40 |
| 300 nodes of 100 kB | 13,386 | 1,568 | 481 | 136 |

On six cores of a crowded machine, with heaps that were touched at the start, the first shows. The second does not, since a trip on loopback costs little. The run of 0.3 met the most crowding.

| Workload | **With both changes** | Before them | 0.3 |
|---|---|---|---|
| `pget:4:16000:1000` | 17,558 (118) | 6,179 (342) | 4,958 (389) |
| `pget:4:16000:200` | 19,810 (101) | 14,405 (154) | 11,153 (200) |
| `pget:4:100000:100` | 3,258 (649) | 3,140 (630) | 2,048 (974) |
| `pget:4:1000000:10` | 377 (5,906) | 308 (7,367) | 313 (7,069) |
| `get:4:1000000` | 390 (5,546) |  | 290 (7,396) |
| `get:8:100000` | 4,041 (546) |  | 2,176 (1,178) |
| `set:8:10000` | 985 (1,556) |  | 577 (3,139) |
| `set:8:100000` | 743 (3,177) |  | 534 (4,181) |
| `set:4:1000000` | 129 (20,395) |  | 112 (21,794) |
| `pset:4:16000:200` | 5,692 (433) |  | 4,553 (588) |
| `pcreate:4:100:1000` | 87,207 (29) |  | 65,763 (41) |
| `pget:4:100:1000` | 186,164 (10) |  | 149,716 (16) |

## A hundred reads for each write

The goal is 500,000 reads a second at a p99 of 25 ms, or twice what 0.3 holds. This is 60,000 sessions on 32 quiet cores, with 16 threads in the generator.

    bin/measure signalbox --rates 3000,4000,5000,6000 --fleet '--ramp-seconds 16 --seconds 6 --reads-per-write 100 --threads 4'

| Reads a second | Read p99, ms | Write p99 | Generator's lag | Idle cores |
|---|---|---|---|---|
| 303,355 | 9.1 | 15.7 | 1.2 | 11.1 |
| **404,035** | **18.2** | 27.8 | 2.6 | 8.0 |
| 506,660 | 133 | 191 | 9.5 | 5.2 |
| 610,790 | 533 | 520 | 111 | 2.6 |

**500,000 is missed.** Our time limit cut the run of 0.3 before its summary, so we have only every third second of it. Those had a read p99 of 10 ms at 151,000, of 69 and 14 at 202,000, and of 61 and 73 at 251,000. It answered no more than 341,000.
So the ratio is over 1.6, and about 2, but these steps are too coarse to say that twice is met.

At 404,000 a read costs the servers 29 µs, the store 8 and the generator 20. In a smaller profile over half of a server's CPU was the kernel's work on sockets, and no method of ours had more than 2%.

## A few clients that wait

We suspected our four waits: the beat, the store client's gap, the pace of rounds, and the leader's gap behind an uncommitted entry. [A patch](time-wide.patch) changes them in a running cluster.
These are 32 quiet cores, for one second each after only eight of warming up. The columns ran from left to right in one cluster, so the later ones were also better compiled.

| Workload | As it is | No beat | Next to no waits | ZooKeeper |
|---|---|---|---|---|
| `get:8:100` | 13,393 (332) | 14,437 (308) | 15,982 (276) | 12,753 (306) |
| `get:32:100` | 46,883 (173) | 48,734 (165) | 53,379 (158) | 42,028 (219) |
| `get:128:100` | 93,216 (84) | 120,854 (76) | 120,951 (79) | 95,778 (141) |
| `set:8:100` | 3,258 (1,362) | 3,632 (1,280) | 3,826 (1,529) | 5,063 (760) |
| `set:32:100` | 9,124 (566) | 9,291 (598) | 11,231 (667) | 15,349 (438) |
| `set:128:100` | 31,511 (257) | 32,602 (228) | 38,158 (273) | 39,923 (264) |
| `lock:32:1` | 197 (15,247) | 265 (11,814) | 303 (10,618) | 460 (3,735) |
| `pget:4:16000:200` | 46,785 (87) | | | 26,228 (168) |
| `get:8:100000` | 8,229 (603) | | | 10,234 (411) |
| `set:8:100000` | 1,528 (3,063) | | | 2,041 (1,757) |

On six crowded cores, as medians of three in turn, no beat took 32 readers from 20,220 to 28,706, and 128 writers from 17,434 to 17,418. With next to no waits those made 28,321 and 18,595.

So the waits cost such clients about a fifth, and without any their writes would still be behind ZooKeeper's. The rest is a write's two trips. We changed nothing, since there was no time left to see what that would cost thousands of eager clients.
The next thing to try is a beat that only quiet clients make, with no shortest one.

## The whole survey

This was before both changes, on six cores of a crowded machine, for two seconds each. The three systems ran at the same time on different cores. Our heaps grew on demand and ZooKeeper's did not, which costs us in the rows with large values.
`beside` is the pipeline that a client with large nodes [once slowed twelvefold](../bugs/capacity/bug-greedy-clients-together-filled-the-heap.md). It no longer does.

| Workload | 0.4 | 0.3 | ZooKeeper |
|---|---|---|---|
| `set:1:100` | 426 (2,496) | 279 (4,436) | 1,344 (551) |
| `set:2:100` | 1,239 (1,368) | 883 (2,465) | 2,374 (464) |
| `set:8:100` | 2,816 (764) | 2,222 (1,210) | 5,591 (304) |
| `set:32:100` | 8,285 (284) | 6,695 (500) | 12,726 (162) |
| `set:128:100` | 20,934 (122) | 13,529 (246) | 22,750 (107) |
| `get:1:100` | 4,455 (248) | 3,723 (344) | 8,231 (111) |
| `get:2:100` | 7,734 (216) | 6,471 (296) | 15,220 (81) |
| `get:8:100` | 14,505 (169) | 13,013 (228) | 32,116 (77) |
| `get:32:100` | 22,669 (75) | 21,422 (108) | 54,996 (57) |
| `get:128:100` | 64,344 (36) | 46,351 (63) | 65,866 (38) |
| `mix:8:100` | 9,733 (254) | 7,651 (425) | 14,731 (119) |
| `mix:32:100` | 16,873 (145) | 15,074 (244) | 12,198 (94) |
| `create:8:100` | 2,736 (804) | 2,197 (1,291) | 4,424 (317) |
| `create:32:100` | 7,657 (318) | 6,837 (490) | 8,901 (176) |
| `counter:8` | 338 (5,870) | 225 (10,507) | 603 (2,479) |
| `lock:2:1` | 210 (5,893) | 162 (10,218) | 398 (1,797) |
| `lock:32:1` | 201 (7,110) | 172 (11,389) | 404 (2,106) |
| `lock:32:8` | 602 (3,490) | 497 (5,149) | 917 (1,218) |
| `churn:8` | 416 (5,512) | 389 (6,903) | 422 (2,043) |
| `pset:4:100:1000` | 65,254 (29) | 64,107 (38) | 20,186 (79) |
| `pget:4:100:1000` | 130,018 (15) | 116,006 (18) | 50,789 (41) |
| `pset:32:100:10` | 34,144 (78) | 24,850 (126) | 18,980 (77) |
| `pget:32:100:10` | 90,089 (26) | 81,280 (36) | 87,674 (30) |
| `aclset:4:100:1000` | 99,122 (25) | 81,684 (37) | 23,790 (90) |
| `aclget:4:100:1000` | 133,573 (16) | 110,259 (23) | 39,289 (47) |
| `pcreate:4:100:1000` | 75,771 (31) | 80,756 (34) | 29,024 (81) |
| `deep:4:30:1000` | 37,091 (60) | 26,605 (96) | 18,318 (103) |
| `set:8:10000` | 1,231 (1,116) | 1,439 (1,566) | 1,879 (550) |
| `set:8:100000` | 747 (2,686) | 787 (3,409) | 1,000 (1,655) |
| `set:4:1000000` | 122 (18,140) | 143 (18,925) | 187 (13,030) |
| `get:8:10000` | 12,280 (186) | 10,907 (255) | 28,400 (95) |
| `get:8:100000` | 4,312 (498) | 3,395 (791) | 12,986 (160) |
| `get:4:1000000` | 349 (5,726) | 411 (5,825) | 1,637 (768) |
| `pset:4:16000:200` | 5,412 (348) | 6,045 (412) | 7,128 (298) |
| `pget:4:16000:200` | 15,875 (149) | 20,653 (135) | 51,927 (52) |
| `pcreate:1:16000:2000` | 5,418 (248) | 5,318 (310) | 8,357 (225) |
| `beside:1:16000:2000` | 5,136 (293) | 3,285 (488) | 7,867 (232) |
| `multi:8:100:10` | 14,209 (123) | 12,432 (194) | 25,664 (50) |
| `multi:4:100:1000` | 120,421 (18) | 122,340 (25) | 143,897 (17) |
| `multicreate:4:100:1000` | 195,595 (18) | 144,418 (27) | 130,486 (20) |
| `multiget:4:100:1000` | 539,444 (4) | 462,146 (7) | 971,330 (2) |
| `list:8:100` | 13,697 (183) | 12,367 (246) | 29,164 (98) |
| `list:8:2000` | 5,844 (389) | 3,690 (804) | 6,482 (403) |
| `list:4:50000` | 214 (10,831) | 153 (17,839) | 204 (12,803) |
| `count:4:50000` | 13 (214,695) | 11 (277,238) | 300 (16,844) |
| `wide:8:50000` | 2,674 (805) | 2,334 (1,250) | 5,767 (303) |
| `persistent:4:4:100` | 24,559 (106) | 16,477 (149) | 14,462 (130) |
| `persistent:4:32:100` | 9,870 (131) | 8,443 (226) | 6,318 (278) |
| `watch:8:100:1` | 873 (2,804) | 711 (4,309) | 1,613 (904) |
| `watch:4:100:500` | 29,748 (83) | 28,988 (98) | 16,982 (168) |
| `cache:2:10000:1000` | 44,119 (53) | 19,557 (104) | 42,231 (51) |

With TLS and a SASL login, one system after another, so under unequal crowding. ZooKeeper's servers had no TLS among themselves.

| Workload | 0.4 | 0.3 | ZooKeeper |
|---|---|---|---|
| `get:1:100` | 1,218 (869) | 646 (1,709) | 6,833 (76) |
| `get:32:100` | 16,400 (151) | 7,533 (296) | 23,825 (98) |
| `set:32:100` | 4,303 (496) | 2,468 (1,004) | 8,953 (230) |
| `pget:4:100:1000` | 89,040 (14) | 97,198 (19) | 138,138 (16) |
| `pset:4:100:1000` | 60,405 (31) | 67,094 (40) | 62,841 (57) |
| `pget:32:100:10` | 87,510 (28) | 71,141 (40) | 156,903 (20) |
| `get:8:100000` | 2,017 (1,072) | 1,683 (1,526) | 10,059 (188) |
| `set:8:100000` | 626 (3,571) | 640 (4,657) | 1,201 (1,639) |
| `persistent:4:32:100` | 6,454 (241) | 5,649 (346) | 4,793 (548) |
| `churn:8` | 109 (16,442) | 93 (21,566) | 118 (12,349) |

One server with the loops that it would have on 2, 4 and 16 cores, after both changes. All still shared six cores, so **this says nothing of how a server scales.**

| Workload | 1 loop | 0.3 | 3 loops | 0.3 | 12 loops | 0.3 |
|---|---|---|---|---|---|---|
| `get:8:100` | 5,275 (164) | 5,423 (201) | 9,850 (121) | 7,040 (174) | 15,441 (134) | 13,354 (169) |
| `get:128:100` | 32,653 (32) | 27,512 (47) | 50,596 (33) | 31,087 (54) | 56,970 (41) | 43,425 (62) |
| `set:8:100` | 1,958 (747) | 1,948 (1,112) | 1,844 (732) | 1,869 (1,114) | 2,314 (849) | 1,250 (1,710) |
| `set:128:100` | 14,799 (115) | 12,624 (147) | 17,559 (104) | 11,807 (186) | 14,492 (143) |  |
| `pset:32:100:10` | 27,918 (54) | 22,750 (90) | 37,400 (49) | 32,766 (78) | 31,242 (66) |  |
| `lock:32:8` | 645 (2,068) | 458 (3,562) | 691 (2,418) | 596 (3,510) | 659 (3,262) |  |

## Not built

| Option | Why not |
|---|---|
| Hand a store node's large answers to its link without a copy | Growing and copying buffers is a third of its main thread under large reads. That is a sixth of the whole, where the gap is up to fivefold: the data cross two sockets, and ZooKeeper's one. |
| A faster getAllChildrenNumber | It lists every leaf, at 4 µs each, and the profile is flat. Only a kept count would close the gap, and every create would pay for that. |

## Wrong guesses

- That the waits were most of what a few clients lose. They are the smaller part.
- That the cipher was what TLS cost. It was about a third.
- That the generator alone had kept us from 500,000 reads. With more threads it lags by 10 ms, and the p99 is 133.
