# Checking the third round's fixes against the promises

2027-01-05 · current

Somebody who wrote none of the code checked [the 62 saved promises](../decisions/testing/promises.md) while the fixes were landing. Every node was its own process.

**We found no lost write, no stale read and no node that stopped by itself.** Ten promises were broken: P3, P5, P7, P25 and P44 by one regression, and P11, P12, P28, P53 and P56.
Live sessions also expired in one run, which leaves P10, P35 and P43 in doubt. Fixes that came after `a0ed50c8` are hardly covered here.

The machine had 32 cores and was never quiet: its load is given with each run. A cluster and its clients had four of those cores, or eight for the rack, the herd and the storm,
and other work ran on them too. So a deadline that was missed by a little may be the machine's doing. No limit or seed was changed to make a run pass.

## The clients

`bin/signalbox chaos` has excuses, so most runs used scripts with a client and checks of their own, which are not in this repository. That client has the Java client's timings
and carries its watches over. Some give a handshake only T/20. None gives its session up, so every expiry is a server's. These ran beside the faults:

- Pipelining writers whose data must always equal the node's version, so that a lost, doubled or late write shows. Some hang up in the middle of a batch.
- One-shot, persistent and recursive watchers, contenders for a lock, sessions that close, and a stranger beside an ACL that keeps changing.
- Holders that only ping, and two clients a second that die, a third of them during a reconnect. Only an outage of the store that the script caused excuses a late cleanup.
- A reader on each server, beside a poll of its `/ready`.

| Script | What it does |
|---|---|
| slow | Unequal syncs of 70 to 500 ms under 3,000 writes a second from 5,000 sessions, while servers are killed, drained and frozen. |
| dying | Such disks and no load. Clients die after a ping, after a handshake, or after one that they gave up on. |
| rack | 3,000 sessions of 20 ephemerals and 3,000 watchers, with syncs of 70, 150 and 300 ms. As they fall due, 10,000 containers fall empty and a server is killed. |
| restarts | The leader is killed, frozen and cut off. A cut server, a rolling restart, a second node's stop and crash, and all store nodes down for 20 s. |
| disks | An old disk while the only other new copy is frozen, an empty disk, flipped bits, another node's disk, and a copy of a paused node. |
| layout | Growth from one node, an unlisted node, a kill during a move, removals, and shedding to a new server. |
| upgrade | From `8548b163` forward, back and forward under load, with a kill, and confirmations too early and in time. |
| abandoned | Up to three held handshakes, with an old write behind them or after their answer. |
| pieces | A read overtakes a watch list that comes in two short pieces. |
| whole | An empty disk and the death of all servers under overload, with `status` polled. |
| backup | Backups through a kill, a lost store, damaged files, and a restore that is killed and run again. |
| migrate | `import --follow` from one ZooKeeper 3.9.6 and `export` back, with live sessions. 1,500 random requests are played to both. |
| full | Hard quotas, and a store that fills and then loses its leader and a server. |
| security | Certificates, passwords, renewal, the console, forged audit lines, and a search of all output for secrets. |
| crowds | `bench herd --aba --watch both --move 0.3` and `bench storm` at full size, while nodes are killed. |
| greedy | `bench greedy --only-together --seconds 30 --children 200000 --fill-mb 200`, with heaps of 2 GB. |
| network | Really dropped packets between network namespaces: the leader's zone cut off, stuck connections, and a server apart from the others. |

The two seeds failed at `8548b163`, and were run as they were then:

    chaos --all-faults --zones 3 --backups --fleet='--rate 3000 --sessions 3000 --nodes 100000' --seconds 480 --seed 881201
    chaos --stores 5 --copies 5 --all-faults --zones 3 --backups --fleet='--rate 3000 --sessions 2000 --nodes 50000' --seconds 240 --seed 881202

## Every run

| Commit | Run | Load | Result |
|---|---|---|---|
| `e74a90a4` | seed 881202 | 100 to 215 | **Failed.** The history held. The fleet took the zxid that a reply to `setWatches` now repeats for one that fell. P3 sets those replies aside, and the benchmark has been mended. |
| `e74a90a4` | seed 881201 | 135 to 220 | **Failed** in the same way. Also `status` did not exit with 0 for 60 s after an empty disk, although that node said that it served. We did not find why. |
| `e74a90a4` | security, twice | 200 | The script did not start. Then all held, except for a check of P2 that was wrong about two nodes' creation. |
| `e74a90a4` | migrate, full | 130 to 170 | Held. |
| `44e9cd02` | slow | 140 | **P11:** one lock of 254 at T + 5.5 s. |
| `44e9cd02` | rack, on four cores | 100 to 140 | **P11, P12:** T + 19 s. This was before the rack's last fixes, and the script's own count of the subtree was heavy. |
| `44e9cd02` | restarts | 100 to 140 | **P28:** no write for 0.79 s after the kill, and 0.54 s after the freeze. |
| `44e9cd02` | disks, upgrade, layout, backup | 95 to 135 | Held. |
| `ae44940f` | dying | 100 to 145 | **P11:** up to T + 6.2 s. |
| `ae44940f` | rack with only the slow disks, on four cores | 100 to 140 | **P11, P12:** T + 9.6 s, also before those fixes. |
| `b154c79c` | the same on eight | 130 | Held: T + 4.4 s. |
| `1997aa5c` | rack | 140 to 170 | **P12:** T + 7.0 s. |
| `1997aa5c` | greedy | 140 | The script gave a wrong option, and nothing was tested. |
| `1997aa5c` | whole, crowds, network | 130 to 170 | Held. `status` exited with 0 all 14 times. |
| `a0ed50c8` | rack without the containers | 135 | **P12:** T + 5.2 s. |
| `a0ed50c8` | rack without the kill | 100 | Held: T + 3.8 s. |
| `a0ed50c8` | greedy | 90 to 170 | **P56:** an honest request waited 15 s. Nobody expired. |
| `a0ed50c8` | rack | 80 to 170 | **P11, P12:** T + 5.9 s. |
| `a0ed50c8` | slow | 180 to 380 | **P11:** one lock of 230 at T + 7.1 s. **16 of 240 live sessions expired.** |
| `a0ed50c8` | restarts | 180 to 390 | **P28:** 0.64 s after the kill. |
| `a0ed50c8` | network | 180 to 390 | **P53:** `status` exited with 1 while writes went on. |
| `a0ed50c8` | dying | 420 | **P11:** up to T + 6.2 s. |
| `a0ed50c8` | crowds, abandoned, disks, layout, backup | 80 to 430 | Held. |
| `a0ed50c8` | seed 881201 | 80 to 430 | Held, through 22 faults. 5,610 of the fleet's clients gave their sessions up by themselves. |
| `a0ed50c8` | seed 881202 | 180 to 430 | Held, but the starved machine got through only 6 faults. |
| `a0ed50c8` | `chaos --upgrade-to --seed 881203`, from `8548b163` | 290 to 430 | **Failed** *ordered* 3,222 times, *resumable* 5,571 times, and *event-first*, *durable* and *fresh* 28 times together. See below. |
| `a0ed50c8` | greedy, upgrade, slow | 290 to 430 | Cut off by hand with no verdict, because the machine was short of memory. |
| `ce70514b` | pieces | 140 to 160 | **P3, P5, P7:** the read came before the event, with Java's handshake and with Go's. |
| `8548b163` | pieces, as a control | 140 to 160 | Failed with Java's handshake, and held with Go's. |

## What was broken

- **P3, P5, P7, P25 and P44.** The imitation of Go in version 0.2's `chaos` lists its watches in short pieces, each once the last is answered, and lets requests overtake them. A server now takes a short piece
  for the last. So that client gets replies before its events, and events out of order or with a wrong zxid, also once the upgrade is confirmed. The examples of *durable* and *fresh* were drawn from such zxids.
  We traced two cases. The stock Go client cuts only full pieces, and this version's imitation now does the same, so this version's `chaos` does not show it. But [the rehearsal of an upgrade](../../docs/operate/upgrade.md#rolling-back) fails.
- **P7.** A persistent watch gets events again after a reconnect, back to its client's last reply. That showed in nearly every run. The scripts' clients lost no event, and none of their one-shot watches fired twice.
- **P11.** With syncs of 300 to 500 ms, a client that dies just after it has resumed keeps its lock for up to T + 6.2 s. After a ping it is at most T + 4.7 s.
  By reading, the handshake is dated up to 1.5 s after its arrival, and a cleanup on such disks has less than that to spare.
- **P12.** On slow disks the rack is late if a server dies as it falls due. The other servers' shares go at once, and the rest slowly.
- **P28.** Commits resumed 0.64 and 0.79 s after the leader was killed. This was not traced.
- **P53.** When only the node that was cut off answered it in time, `status` said that the store does not serve. No 200 or 0 lasted while nothing was answered.
- **P56.** Beside all kinds of greedy client at once, honest requests waited for up to 15 s.

The 16 sessions had timeouts of 6 s, and one of 10 s. The one that we traced was shed by its server, and its next handshake left only after T, because the recording process was starved too.
So that one is no breach. We cannot say about the others. The same script lost none at a load of 140.

## Each promise

| Promise | Verdict | Limits of the check |
|---|---|---|
| P1 | held | |
| P2 | held | |
| P3 | **broken** | Only for a watch list in short pieces. |
| P4 | held | |
| P5 | **broken** | As P3. |
| P6 | held | |
| P7 | **broken** | As P3, and repeats to persistent watches. |
| P8 | held | |
| P9 | held | |
| P10 | **in doubt** | Held in every run but one, on a starved machine. |
| P11 | **broken** | Only on slow disks. |
| P12 | **broken** | Only on slow disks. Held there on the later commits when no server died. |
| P13 | held | With frozen servers. Not aimed at the edge of T. |
| P14 | held | |
| P15 | held | |
| P16 | held | |
| P17 | held | |
| P18 | held | |
| P19 | held | Only the Java client, and 1,500 requests compared with ZooKeeper. No other stock client or recipe. |
| P20 | held | |
| P21 | held | Not the founder whose configuration goes back too. |
| P22 | held | |
| P23 | held | |
| P24 | held | |
| P25 | **broken** | As P3. |
| P26 | held | One TTL node and 10,000 containers, besides those of `chaos`. |
| P27 | held | |
| P28 | **broken** | It served every time, but not always within half a second. |
| P29 | held | One loss of two nodes in each of two runs. |
| P30 | held | Kills only. No power was lost. |
| P31 | held | |
| P32 | held | |
| P33 | held | Flipped bits and a foreign disk. Not a full, failing or lone one. |
| P34 | held | Not during a resize, where README.md says that it fails. |
| P35 | **in doubt** | As P10. |
| P36 | held | The script allows 7 s for "about 6", and the first run took 6.5. |
| P37 | held | |
| P38 | held | |
| P39 | held | |
| P40 | held | |
| P41 | held | |
| P42 | held | |
| P43 | **in doubt** | Shedding to a new server cost no session and spared lock holders. But see P10. |
| P44 | **broken** | As P3. The script's own upgrade held. |
| P45 | held | |
| P46 | held | |
| P47 | held | |
| P48 | held | From a ZooKeeper that stands alone. |
| P49 | held | A killed restore, and a cut-over that was asked for while ZooKeeper ran. |
| P50 | held | |
| P51 | held | |
| P52 | held | |
| P53 | **broken** | Once, and on the safe side. |
| P54 | not checked | There was no FoundationDB on the machine. |
| P55 | held | |
| P56 | **broken** | |
| P57 | held | |
| P58 | held | Not Kerberos or SASL. |
| P59 | held | |
| P60 | held | |
| P61 | held | Not through a crash or a full disk. |
| P62 | held | |

## The repeat at `afeabfa5`

Somebody else who wrote none of the code ran the scripts again, once each, with no limit or seed changed. CI shared the machine, and its load was 85 to 245, after 17 at the start. Every part finished.

| Part | Result |
|---|---|
| rack | Held: T + 4.2 s, with the kill and the containers. |
| seed 881202 | Held, through 11 faults. |
| crowds, network, disks, layout, upgrade, backup, migrate, security, abandoned | Held. |
| greedy | **P10, P55:** 2 of 80 live sessions expired. **P11:** one lock of 383 at T + 5.7 s. **P56:** an honest request waited 12 s. |
| dying | **P11:** up to T + 7.2 s. |
| slow | **P11:** one lock of 231 at T + 5.7 s. The check of **P38** failed too, probably by its own fault. No live session expired. |
| restarts | **P28:** no write for 1.45 s after the leader's kill, and 0.60 s after its freeze. |
| pieces | **P3, P5, P7:** the read came before the event, which is a known issue. |
| full | The check of **P1, P4 and P22** failed once, by its own fault. All else held. |

"Held" leaves out the known repeats to persistent watches (**P7**), which showed again. So eight promises were broken: P3, P5, P7, P10, P11, P28, P55 and P56.
The rehearsal of an upgrade with 0.2's `chaos`, which broke P25 and P44 and is known still to fail, was not run again. Seed 881201 and the script *whole* were not run either, and P54 was not checked.

- **P10 and P55 are new.** The sessions had timeouts of 6 and 10 s. The one that we traced kept pinging the attacked server, which answered one ping 4 s late and then had a thread stall for 5 s. The client waited 2T/3 from that answer,
  moved, and was told that it had expired. By reading, an answer at the end of a lease leaves the session just those 2T/3, and no time to reconnect. The late lock's owner had sent its last handshake into the same stall.
- **P11 on slow disks is wider than we knew.** With writes of 1.5 s, locks lasted until T + 7.2 s after a handshake, and T + 5.4 s after a mere ping. With writes of 1.2 s, two lasted until up to T + 5.9 s.
  To look for a regression we then ran *dying* on this commit beside a build from before the last fixes, at a load of 15 to 45. Both failed, with T + 6.2 and 6.3 s.
- **P28** has now been missed in all three runs, none of them on a quiet machine. It is still not traced.
- **The two faults of the scripts** are inferred, since the single replies were not kept. In *full*, write 602 made version 599 just as the store got room again: the script does not allow for a batch whose first writes are refused and whose next is taken.
  In *slow*, an unanswered write took effect on a server that was being drained. But its client had already reconnected and read half a second after the signal, so the connection had probably been shed before it, which the script does not tell apart.

*restarts* was run once more on that commit, at a load of under 30. Writes paused for 0.91 s after the leader's kill, and for 1.04 s after its freeze. So a crowded machine does not explain **P28**.

## The third check, from `1f382d4a` to `6b9c7486`

A third person who wrote none of the code ran the scripts while further fixes were landing, with no limit or seed changed. A part was run again only on a newer commit, or because a new script was at fault.

**We found no lost write, no stale read, no live session that expired and no node that stopped by itself.** Seven promises were broken: P11, P12, P19, P28, P38, P56, and P7 by the known repeats to persistent watches.
P54 was not checked. Seed 881201 and *whole* were not run. The limits in the table above still apply, except where these new scripts reach:

| Script | What it does |
|---|---|
| saved | New processes resume with a session's first password, write at once and never ping, four times running. |
| drains | 300 writers that never pause, on slow disks. Servers are drained while they shed to one that has just come back. |
| edge | 300 clients come back between T - 0.5 and T + 3 s, while servers are paused again and again. |
| reaping | TTL nodes are set, and containers get a child, just as they fall due, while nodes are killed and paused. |
| acls | The ACLs of dead clients' nodes are set without pause. A stranger must hear of a delete exactly if the last was open. |
| overfull | A full store, in which 22,000 watched nodes are deleted under a parent with a long ACL. |
| failing | Writes fail on a follower's, the leader's and a lone node's disk. A lone node has a flipped bit. Servers with an audit log crash. |

| Commit | Run | Load | Result |
|---|---|---|---|
| `1f382d4a` | migrate, backup, abandoned, security | 50 to 100 | Held. |
| `1f382d4a` | greedy | 50 to 125 | **P56:** an honest request waited 16 s. |
| `1f382d4a` | restarts | 90 to 150 | **P28:** no write for 0.78 s after the leader's kill, 0.62 s after its freeze and 1.07 s after its cut. |
| `ab0163ac` | saved | 95 to 120 | **P19:** see below. |
| `ab0163ac` | full, twice | 115 to 165 | First the added writers failed, since the script made their nodes when the store was full, and the rest held. Then all held. |
| `ab0163ac` | acls, overfull, edge, reaping, failing | 120 to 220 | Held. |
| `ab0163ac` | drains | 120 to 150 | **P38:** see below. |
| `ab0163ac` | slow | 145 to 220 | **P11:** one lock of 266 at T + 5.3 s, with syncs of up to 500 ms and a server killed as it fell due. |
| `02ece904` | seed 881202, disks, layout, upgrade, network | 130 to 200 | Held. The seed got through 11 faults. |
| `1432cbf3` | restarts | 165 to 65 | **P28:** 0.81 s after the kill and 0.57 s after the freeze, though the fix for it was in. The recorder's own longest pause was 0.28 s. |
| `1432cbf3` | dying | 140 to 95 | **P11:** up to T + 5.6 s with writes of 1.5 s, when *pieces* shared its cores for a while. Held with writes of 1.2 s. |
| `1432cbf3` | abandoned | 125 to 100 | Held. |
| `9b7d74c4` | pieces, crowds | 75 to 115 | Held. |
| `9b7d74c4` | rack | 65 to 75 | **P12:** T + 5.5 s. One run cannot tell whether that is worse than at `afeabfa5`. |
| `9b7d74c4` | `chaos --upgrade-to --seed 881203`, from `8548b163` | 65 to 180 | No verdict when this was written. It shared its four cores with another run of itself, and had gone forward, back and forward and been confirmed. |
| `6b9c7486` | slow, edge | 90 to 175 | Held. The latest lock went at T + 4.5 s. |
| `6b9c7486` | greedy | 90 to 180 | **P56:** 6.9 s. **P11:** one lock of 550 just past T + 5 s, after a handshake that the attacked server left unanswered for over 3 s. |

- **P38 is new.** A connection closed 0.7 s after SIGTERM with two writes unanswered. Both took effect, and the server logged that it had answered every request. By reading, a connection that is being shed is closed after a second even if a drain has begun meanwhile.
- **P19.** From its second resume on, a client with its first password gets `CONNECTIONLOSS` for every write if it shows an outdated zxid, or shows none and writes before the handshake's answer. With its last zxid, or with none and after the answer, it is served.

**Both checks that were in doubt were wrong,** and have been replaced.

- A full store does refuse the first writes of a batch and take the next: *overfull* recorded four refusals and then two writes at the next two versions. A writer now knows its node's data and version after each reply, so a refused write that took effect would show too.
- The old check of P38 blamed a drain for connections that had closed before the signal. *drains* recorded 15 such with a write that took effect, while the server was shedding. The new one judges every connection that closes after the signal.
  The server of the old run was shedding too, by its log. But the time of that one close was not kept, so it may have been the breach above.

## The repeat at `118de50a`

The same scripts ran once more, unchanged, with nothing else on the machine. Each part had four cores, or eight, and together they made a load of up to 166. Three small fixes came later.

**We found no lost write, no stale read, no live session that expired and no node that stopped by itself.** Six promises were broken, and P54 was not checked.

| Part | Result |
|---|---|
| `chaos --upgrade-to --seed 881203`, from `8548b163` | Held, through 29 faults. |
| seed 881202, rack, dying, crowds, network, disks, layout, upgrade, backup, migrate, full, overfull, security, abandoned, pieces, edge, acls, reaping, failing | Held, but for the known repeats to persistent watches (**P7**). |
| slow | **P11:** one lock of 227 just past T + 5 s. |
| greedy | **P56:** 3.7 s. **P11:** one lock of 374 at T + 5.5 s. A second run, to tell lost listings from wrong ones, had 3.8 s and T + 7.8 s. |
| restarts | **P28:** 0.87 s after the leader's kill. Its freeze cost 0.48 s, and its cut 0.27. |
| drains | **P38:** one connection of 28, cut off 13 ms after the signal. |
| saved | **P19:** the known refusals to a client with its first password that never pings. |

Kafka and SolrCloud passed at `26a54fa9`.

The cases that first showed this round's bugs then ran again, beside two test suites. Three that should pass did not. [An export's test](../bugs/migration/bug-an-export-depended-on-the-librarys-settings.md) has been mended. All greedy clients together kept an honest request waiting for 3.1 s.
And with a leader that loses large packets, one server answered no read for 7.2 s, where 6 are allowed. To look for a regression we ran that three times more on this commit and three times on `afeabfa5`. No server then went 2 s without a read. The first run has not been traced.

## The repeat at `520c9a4d`

The same scripts found no lost write, stale read or live expiry. **P7, P11, P19, P28, P38 and P56** were broken. With syncs of 500 ms, 31 of 90 locks were late, up to T + 5.7 s. An honest request waited 8.5 s, and one connection of 28 was cut off in a drain.
[Later checks](third-round-testers.md) used new scripts.

## On FoundationDB

None of this round's fixes had run on FoundationDB. These runs used 7.3.79, compiled with little optimisation, at a load of 65 to 250. Whoever ran them also wrote the adapter's fixes.

| Code | Run | Result |
|---|---|---|
| `2d0edcc4`, with a draft of those fixes | every test that needs FoundationDB | **4 of 175 failed.** One showed [a regression in `--above`](../bugs/recovery/bug-no-backup-after-the-highest-restore.md). The draft let [a burst fill the store](../bugs/store/bug-a-full-foundationdb-stopped-for-good.md), and failed two by [reading the header before each commit](../bugs/recovery/bug-servers-go-on-in-a-cleared-tree.md). |
| later drafts | those tests, and a script that fills the store | The fullest batch's test **failed** in two runs of its class, and passed alone. The script showed that entry's two failed attempts. |
| `2d0edcc4` | the new tests, as a control | All six cases **failed**. |
| `1f382d4a`, with the fixes | every test that needs FoundationDB | 176 passed, and one of the console's was skipped. They include chaos, an upgrade, and the check that nothing is written outside the prefix. |
| `903ccf73` | `chaos --foundationdb --seconds 60`: seeds 1 and 3, and 2 with `--all-faults --backups` | Held. |
| `903ccf73` | twelve of the scripts that first showed this round's bugs, on one process of FoundationDB | Eleven passed. **P11:** beside 6 and 24 MB of long paths, a dead client's lock went at T + 10.1 and 7.2 s. |

So **P54** held, except for that late cleanup, which has not been traced. FoundationDB, the server and the client shared four cores at a load of 250. A second run, at a load of 140, **failed** too, with T + 6.3 and 6.7 s. We have no run on a quiet machine. The scripts for slow disks and for floods were not run, and no link to FoundationDB was cut.

At `520c9a4d` that script passed on eight cores at a load of 56, with T + 4.6 and 4.4 s.
