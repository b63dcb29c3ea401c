# Breaking the operator's tools of 0.6.1

2027-01-10 · current

A model that had written none of it followed the guides at ec34eee4, on real processes, and then killed and doubled the commands. **No acknowledged write was lost,** but for those that a forced step gives up.
It had an hour and three cores, which were overloaded throughout, so no time here is a measurement. All ran on the built-in store. The scripts share [a library](breaking-the-tools-of-0.6.1/lab.py), and each takes the path of `bin/signalbox`.

## What did not hold

| What happens | Script | Runs |
|---|---|---|
| `tree load` raises a queue's counter and leaves no note. After a restore or a forced promotion the queue's names fall, and after a second load they repeat. | [Load, then loss](breaking-the-tools-of-0.6.1/load-then-loss-repeats-names.py) | Once for each kind of loss. With a backup from after the load, the names rose. |
| A roll's command stops a server and fails. With a mended `--exec` the roll passes that server over, restarts the others and exits with 0. `status` then says that 2 of 2 servers serve. | [A mended roll](breaking-the-tools-of-0.6.1/roll-forgets-the-server-that-it-stopped.py) | Once. With the same `--exec`, all three came back. |
| [The tarball has the last release's name and version.](../bugs/operations/bug-the-next-release-had-the-last-ones-name.md) | | |

The first two have entries with their fixes, for [the load](../bugs/recovery/bug-a-loss-after-a-load-repeated-names.md) and [the roll](../bugs/operations/bug-a-mended-roll-forgot-its-stopped-server.md). They came from reading, by asking where else a fixed mistake could be, and what the guide's advice does to the notes.

## From 0.6.0, back, and forward again

[One script](breaking-the-tools-of-0.6.1/upgrades.sh) fits those of [the last closing check](../measurements/closing-check-upgrades.md) to three cores. Three store nodes and three servers of a43fccbb had mutual TLS, an archiver and a standby. They went forward by `roll`, and back and forward by the guide's second step. `upgrade --confirm` then had nothing to confirm.

| Load | Result |
|---|---|
| `chaos --connect`, 140,362 requests | Every promise was tested and held. |
| 39 Java sessions, 27,861 multis | Each was heard by a one-shot and a recursive watch. Nobody expired, and a hard quota's count was exact. |
| `bench fleet --strict`, 164,539 writes | No wrong answer and no expiry. It ended after the first roll, which is the script's one reported failure. |

The archive had all 2,287 sets of one znode. A planned promotion and a restore from the archive gave the same 35,000 znodes, but for cversions.

Each release then wrote about 6,500 znodes, and this code opened them:

| Release | Disks, in three walks | Backup | Archive, and the same continued |
|---|---|---|---|
| 0.1 | Not supported | Alike | It has none. |
| 0.2, 0.3 | Identical | Alike | They have none. |
| 0.4 | Identical | Alike | Two znodes' times were up to 19 ms off, as [is known of 0.4](../bugs/recovery/bug-a-wrong-clock-ruined-the-archive.md). |
| 0.5, 0.6 | Identical | Alike, and so was this code's backup in a cluster of that release. | Alike |

The comparison first failed for every backup, since the walk came before the restored ephemerals' timeout. It now leaves those out on both sides, and the same walks pass.

In a fresh clone `bin/signalbox dev` built itself and served kazoo, and `bin/test` ran one class. The clone's tarball was unpacked elsewhere, and is what every run here used. The guide's steps that need root or systemd were left out.

## What else held

The *load* is four to ten sessions on the wire, which fill a queue, add to a counter by its version, own ephemerals and share a lock. Its record is checked for lost jobs, for names, zxids and versions that repeat or fall, and for two holders.

| Script | What was done | Outcome |
|---|---|---|
| [Promotions](breaking-the-tools-of-0.6.1/promotions.py) | Ten under the load, in chains of seven and three. Five were forced. `promote` was killed in five and doubled in three, and `standby` was killed in each first copy. | No job was lost outside a forced step, no name or zxid fell, and no lock had two holders. |
| [Restores](breaking-the-tools-of-0.6.1/restores.py) | Three were killed and followed by another file, and two files were restored at once. Fifteen commands were aimed at a half-full store or a standby. | Each store ended with one whole file, and served nothing before. |
| [Trees](breaking-the-tools-of-0.6.1/trees.py) | `load`, `cp`, `rm` and an undo of 21,602 znodes were each killed twice, the undo beside a consumer and a producer. Backups were killed, and one was paused behind another. | No job came twice or was lost, and a listener heard each change once. No draft was left. Most kills came early in the work. |
| [A standby set back](breaking-the-tools-of-0.6.1/set-back-elsewhere.py) | `reopen --set-back` at a standby, and a promotion | It served nobody before, and lost no job. Sessions ended, as the command said. |

## Run, but without a verdict on the record

| Script | What was done | Outcome |
|---|---|---|
| [Rolls](breaking-the-tools-of-0.6.1/rolls.py) | Under the load, the nodes' certificate was renewed and its authority replaced. `local roll` was killed at each of six steps, and then run twice at once. | The cluster served after each renewal, and the killed roll carried on to its end. Of two at once, one failed at its first node and the other finished. **All three runs ended before the record was checked,** two at their time limit and one at a failed `status`. |
| [Runbooks](breaking-the-tools-of-0.6.1/runbooks.py) | A store grew from one node. Its founder was replaced, with a killed `remove`, and came back. All nodes moved, and then two disks were lost and `force-rejoin` was run. | Each step did what its guide says, and nobody expired before the force. The check had 237 complaints and showed eight, all of jobs from before the archive began, which had about 290. **The rest were not seen,** and the mended script was not run again. |

## Wrong alarms

The first chain of promotions reported two. Its checker noted the version before a set, which a loss rightly gives again, and it blamed a planned promotion for an expiry that a client heard of late. The second chain ran with both mended.

## Leads, and what was not tried

- By reading, a roll's notes never age. After a rollback by hand, the same command carries on and passes over nodes that are old again.
- By reading, a killed roll leaves its command running. The next roll could stop another node beside it.
- By reading, a second run of a killed `tree cp` or `tree load` brings back the jobs that were consumed in between.
- Once, on starved cores, `status` exited with 4 for a cluster that served. The cause was not found, and a handshake that came too late is the guess.
- Not tried: FoundationDB, S3, systemd, Kubernetes, zones, a full store's runbook, clients' certificates in a renewal, a primary that is cut off or returns, two rolls from two directories, and the part of the rolls' script that resizes.
