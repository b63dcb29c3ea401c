# A rehearsal must say that it is one

2027-01-08 · replaced in part by [An export or a planned move took a paused server for stopped](../../bugs/migration/bug-a-paused-server-is-taken-for-stopped.md)

## Problem

Three slips each lost acknowledged writes, with exit status 0: an import beside an idle ZooKeeper, an import of a lagging member's files without `--last-zxid`, and an export beside running servers.
The first was a known issue, and a review of the guides' limits found the others. [The last entry](../../bugs/migration/bug-import-of-a-running-zookeeper-is-served.md) had shown that only a required option tells a rehearsal from a mistake,
and then declined to require one. That favoured the run in which nothing is at stake.

## Options

| Option | Verdict |
|---|---|
| Warn, and watch an idle ZooKeeper for 3 s. | What 0.3 did. No wait is long enough, and scripts do not read warnings. |
| Let `--incomplete` waive the checks. | It also waives damaged logs, and people would come to give it always. |
| Ask for `--last-zxid` only of an ensemble's files. | A lone server's last log can be left behind too, as with a forgotten `dataLogDir`. |
| **Refuse, unless `--rehearsal` is given.** | Chosen. The wait, and the difference between an idle and a writing ZooKeeper, are deleted. |

The import looks before it touches the store, and again before it opens it. A right `--last-zxid` excuses nothing. Its refusal says where the files end, because an operator whose
ensemble is dead has no `srvr` to ask, and must compare the members.

## Seeing the servers

The list of servers is not enough: a killed one stays on it until a peer evicts it, and one that drains takes itself off. So `ServerLookout` takes the newest versionstamp among the ticks and the
claims on the expiry index, and asks whether that has moved. Claims outlive their server, so one that came and went during the export shows too. If a server is listed and nothing moves, it waits 3 s, which is
longer than a commit on the slowest supported disks. After an orderly stop it does not wait at all.

A paused server, or one that is cut off from the store, looks dead. Shutting the store for good at the export would close that gap. We did not, since a failed start of ZooKeeper must leave a way back.

**Tests.** `ImportTest.anIdleZooKeeperIsImportedOnlyInARehearsal`, `ExportTest.clientsKeepTheirLocksAndFindTheTreeAsItWas`, `LeapTest.aLookoutSeesARunningServerAndOneThatCameAndWentButNotADeadOne`.
