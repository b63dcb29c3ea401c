# A second look at the operator's commands

2027-01-08 · current

## Problem

Restore, import, export, the configuration's checks, the roster and `rebalance` had been tried only by their authors. A tester who wrote none of them read the code, and tried variants on real processes with kazoo 2.8, Curator 5.9, ZooKeeper 3.9.6 and version 0.3.

## What was wrong

| Fault | How we knew | Fix |
|---|---|---|
| Two restores of one file over 6.2 days old gave out the very same names. The margin had hit its cap of a quarter of the room. | Reading, then `LeapTest`. | Past that quarter the step keeps rising, and nears a third. |
| An undated backup counted as old as its newest node. An imported tree that had been quiet since 2020 would spend over half of all zxids, and one from 2012 was refused. | Reading, then `RecoveryTest`. | It is no older than the first release. |
| A store node refused a server's settings, such as `audit.max-megabytes` in a shared file where each server gets `audit.dir` by `--set`. | A real process. | It passes over them. |
| `config` passed `auth.super-users` without a JAAS file, so the check before an upgrade missed a line that stops a server. | Reading, then `ConfigurationTest`. | `config` refuses it too. |
| `/home/$USER/data` and `sb-$(hostname)` were taken as written. | The same. | They are refused. `HOST$@REALM` is not. |

**The step past a quarter.** For a margin *m* and a quarter *q* it is *q* + (*q*/3)(1 − *q*/*m*). By that formula, a second restore clears 260 names a second for a week-old file, 14 at a month and 0.1 at a year.
To bend at an eighth would have kept the old cap, but cut the margin of backups from three days on. The price of a third is that two such restores in one lineage take a counter past 2^30, where it took three.
Its cversion is then negative, as in ZooKeeper. Curator's mutex, latch, queue and cache worked with counters of 0.7, 1.2 and 1.5 billion, also after an export. To stop at 2^30 would repeat names, which is worse.

## What stays

**A file knows of no other restore.** We restored a file, backed that cluster up, restored the new file, and then the first again. A lock's czxid fell from `0x55a629d40000` to `0x2b1ce8e80000`, and its name from 2020002 to 1033001.
By arithmetic the same follows if Monday's backup is restored and then Tuesday's, since the older one jumps further. The guide had warned only of a later backup, and the command of nothing. Both now state the condition.

| Option | Verdict |
|---|---|
| Also lie above a floor that depends on the date alone. | It would order all restores but those of a backup from the first hours after a restore. But it spends zxids on clusters that never needed it, ends after eight years, and does nothing for names. |
| Keep the lineage's first date and zxid in the store and in each backup. | Right for zxids. It needs a new stored value, and also does nothing for names. Not built. |

**Two servers with one name share an entry of the roster.** The name is the advertised host and the port for clients. With `server.host` at 127.0.0.2 and 127.0.0.3 and one `server.peer-host`, `status` said "1 of 1" after a kill.
To name a server by `server.host` would give every server behind a local proxy the same name, which is worse.
That was mended later. A server whose committed entry is taken back by another has a live namesake, and adds its peer port to its name. To go by the other's tick would take a restart with a new peer port for a second server.

**The last server's tick outlives `forget`,** since only a live server removes one. `status` exits with 5 until another has started.
That too was mended later: a tick that stands still and is not on the roster no longer counts, once no server of 0.3 can run. To have `forget` remove it would give a command a hand in the clock of expiry.

## What held

- Backups by 0.3 and 0.4, restored by either, also by 0.4 into a cluster of 0.3; one file twice; a restore that was killed and run again; a planned move, which kept a lock and its parent's Stat.
- After a raise, `numChildren` was right, and a node that was deleted and created again counted from zero, also within one multi.
- `import` refused a ZooKeeper that ran or was paused, also through a link, and files that ended one zxid early.
- `status`, `inspect` and `mntr` through a rolling upgrade and a return of the servers to 0.3, with servers killed, paused, drained and back at another address, and with store nodes paused and killed.
- `rebalance` with 70 kazoo clients moved no lock's holder and lost no session. Nothing moved before it, and nothing later than 5 s after it was killed.

A wrong guess: we expected a server that fails to bind its port to stay on the roster as missing. None of seven did.

Not tried: FoundationDB, `import --follow`, and the console in a browser.
