# The closing check of 0.6: upgrades, old formats and installing

2027-01-10 · current

A model that had written none of 0.6 ran these on real processes, once each for the record, at 67cff7e3. **No acknowledged write, event or session was lost in those runs.**
They had eight cores of 32, two of them shared, and the machine was not quiet: its load was from 28 to 115. So no time here is a measurement.
Each node had a heap of 1 GB and each server one loop. All ran on the built-in store, on addresses of loopback, and without systemd.

The scripts share [a library](closing-check-upgrades-lib.sh) and [a program on the official Java client](ClosingCheckUpgrades.java). Its *walk* lists every znode's data, ACL and whole Stat.
Its *probe* checks that a sequential name and a zxid are new, that an ACL and a hard quota bind, and that a container is still reaped.

## 0.5 to 0.6, back, and forward again

[The script](closing-check-upgrades-live.sh) starts the tarball of 7a7b1356 as three store nodes and three servers, with mutual TLS, an archiver, and a standby cluster of three store nodes and a server.
It upgrades with `roll`, rolls back and upgrades again by step 2 of the guide, and confirms. The standby cluster and both commands follow each time. It then kills a store node and the archiver.

| Load | Counts | Result |
|---|---|---|
| 39 Java sessions over TLS, with a timeout of 30 s | 32,947 multis, each heard by a recursive and by a one-shot watch. 11,011 refusals by a hard quota, and 231 disconnections. | No write, event or session was lost, and the quota's count was exact. 15,835 recursive events came again after reconnects, as they may. |
| `bench fleet --strict` over TLS, with 1,000 sessions, a timeout of 18 s and 1,500 writes a second | 709,190 and 390,373 writes, in two runs. 5,504 connections were lost. | No wrong answer and no expiry. A client was away for 3.9 s at the median, and 12.6 s at most. |
| `chaos --connect`, with 30 clients in plain text | 118,691 requests | Every promise was tested and held. |

| Afterwards | Result |
|---|---|
| `history` of one znode | It had all 2,707 sets. |
| A planned `promote` | 39,839 znodes were alike but for cversions, which jump with the sequential names. All 39 sessions moved, and their watches went on. |
| `restore --archive` into a new cluster | All 39,792 znodes that were not ephemeral were alike, but for the cversions of 337. |

**The script reported one failure, which was its own:** `fleet` ended before the confirmation, because the restarts took longer than planned. A second `fleet` was started by hand as the first ended, and covered the confirmation and the kills.

## What each release wrote

`OldReleasesTest` opens small stored disks, backups and archives. [This script](closing-check-upgrades-formats.sh) has each real release write new ones, with about 6,500 znodes.
They have null, empty and random data of up to 1 MB, odd and long names, ACLs of five schemes and of 200 entries, a depth of 100, TTLs, containers, ephemerals and quotas. One subtree is written before a checkpoint, and one after it.

The old nodes are killed with SIGKILL, and 0.6 starts on their disks. It is walked, confirmed, walked, written to, killed, started, walked and probed. The client keeps its sessions throughout.
Each restore goes into a new cluster, and is walked and probed.

| Release | Disks, in three walks | Backup | Archive, and the same continued by 0.6 |
|---|---|---|---|
| 0.1 (c05ab9a) | Not supported | Alike | It has none. |
| 0.2 (8548b163) | Identical | Alike | It has none. |
| 0.3 (cb78f24f) | Identical | Alike | It has none. |
| 0.4 (d1f56b7f) | Identical | Alike | **Both comparisons failed:** 201 znodes had times up to 7 ms off. |
| 0.5 (7a7b1356) | Identical | Alike | Alike |

*Alike* means that only the cversions differ, which a restore raises, and that the ephemerals of its ended sessions are gone. Every probe passed.
The guide's way back after a confirmation works too: 0.6 restored its own backup into a cluster of 0.5, and 8,735 znodes were alike.

The two failures match [a known fault of 0.4](../bugs/recovery/bug-a-wrong-clock-ruined-the-archive.md), whose archive does not keep a change's own time once it has moved that. Only ctimes and mtimes that 0.4 had archived differed, besides the cversions. The restore was not repeated with 0.4's own command.

## Installing

[The script](closing-check-upgrades-install.sh) clones the repository into a folder with a space in its name. `bin/signalbox dev` built itself and served kazoo, also after a restart, and the quick start's cluster did what the page says.
The clone was deleted once it had made the tarball. That ran three store nodes and three servers from its example configuration, on a PATH without Java, and took and verified a backup.
Its 698 pages have 3,688 relative links, and none leads to a missing file or heading. Maven's own cache was not fresh. `bin/test` was checked apart.

## The expiries in a roll

[An earlier trial](../experiments/following-the-new-guides.md) lost 32 of 2,016 sessions in a roll from 0.5, with one of three servers killed. [This script](closing-check-upgrades-roll.sh) repeats that at 8f60db04, on six shared cores, and reads the kernel's account of each thread.
The table shows the loop of the first restarted server, in its first 15 s or so. That server has every client once the second one stops.

| Roll to | Machine's load | Cores stolen | The loop ran, s | It waited for a core, s | Median time away, s | Longest, s | Expired |
|---|---|---|---|---|---|---|---|
| 0.6 | 100 to 130 | 0.15 | 4.4 | 11.4 | 9.4 | 30.7 | **17** |
| 0.6 | 80 | 1.48 | 5.9 | 9.1 | 6.1 | 10.1 | 0 |
| 0.6 | 60 | 1.38 | 7.6 | 8.2 | 4.8 | 7.8 | 0 |
| 0.5 | 55 | 1.44 | 7.1 | 8.5 | 4.3 | 6.8 | 0 |
| 0.5 | 48 | 0.03 | 7.1 | 5.8 | 1.5 | 4.1 | 0 |

**It is starvation.** In the run that lost sessions the loop never slept, and got about a quarter of a core. All 17 clients gave up by their own clock, after 24 s without an answer.
It takes neither 0.6 nor a roll: servers of 0.5 that shared one core with five busy loops and other work lost about 1,900 sessions, and none was restarted.

Two things make a roll the likeliest place for it. With one of three servers dead, the new one skips its warm-up, since fewer than half are serving. And `roll` stops the last old server as soon as the new one serves.
The earlier guess, that `roll` should wait until the server is warm, would not help: an idle JVM compiles nothing. A warm-up beside the serving might, and was not tried.
No test was added, since one would only time a starved process. The known issues state the limit, and the guide says to start a dead server first. No run had idle cores, or 60,000 sessions.

## Three fixes, read again

| Fix | Verdict |
|---|---|
| A slow delete stopped its server. | Right. Every other caller of `isFailedMulti` asks first whether the request is a multi. The starved servers above logged slow requests of eight kinds, ten deletes among them. |
| A forgotten slash in an S3 address | Right. In 17 commands against MinIO, every clash of an object's name with a folder's was refused, at any depth and with `--force`. |
| `may-stop` for a combined node | **Incomplete, and now fixed.** It compared hosts as text. A server goes by its machine's hostname, and `store.nodes` may have an address or a full name. It then said yes for a process that the store needed. It now compares what the names resolve to, and `RollTest` has the case. A machine whose two names have no address in common is still missed. |

## Failures in the rehearsals

These ran at 8f60db04, at loads of 20 to 225.

- In the upgrade, `fleet` lost 90 sessions. The first went while it connected to plain 0.5, and most of the others during the first roll, at a load of about 200. The Java clients lost nothing, and `chaos` found every promise kept.
- In that run the script's library was moved away by mistake. So the standby cluster stayed partly on 0.5, and rightly refused its confirmation. Its promotion from the confirmed primary lost nothing all the same.
- Beside starved servers, `roll` took all three for dead, printed `Restarted 0 nodes`, and went on to succeed. The guide now says that a slow server is left out too.
- 0.2 and 0.5 refused 50 MB a second of overwrites as a full store. The script now waits.
- A restore of 0.1's backup differed in a quota's `zookeeper_stats`, which 0.1 never counted. The script now leaves those data out for 0.1.
- Two runs failed because the client did not compile, or lacked a library.

**Not tried:** FoundationDB, systemd, a forced promotion across the upgrade, the full size, and disks of 0.2 to 0.4 that had been resized.
