# Reading the import, the backup and the audit log

2027-01-05 · current

## Problem

The closing reviews of [the store](closing-review-of-the-store.md) and [the servers](closing-review-of-the-layer.md) left out the import, the export, backups, logins, quotas, the audit
log and the console. Somebody who had written none of them read them on `a96308a6`, against what [migrating.md](../../docs/migrate/from-zookeeper.md) and
[security.md](../../docs/operate/security.md) promise. A suspicion counted only once a test had failed. This was reading, and no run under load. TLS and Kerberos were not read.

## What was checked

| Promise | Where we tried to break it |
|---|---|
| An import has every write, or says that it has not. | Torn, damaged, rolled and truncated logs; fuzzy and unreadable snapshots; elections; multis and closed sessions in the log. |
| Stats, counters, containers and TTLs carry over. | Nodes that change between two rounds of a following import, reserved sequence numbers, and reapers and quota counts beside a load. |
| No lock has two owners after a cut-over or a restore. | The order of the last round and the opening, clients that have seen more than was loaded, and ended sessions that still own nodes. |
| An interrupted load is never served. | An unknown outcome at each step, and a load that another takes over. |
| A backup shows one zxid. | Every writer of a node or a session, rounds that outlast their version, and a change log that is stopped meanwhile. |
| Nobody sees what an ACL forbids, and no log has a secret. | Each of the console's questions and its logins, the schemes of ids, and each field of an audit line. |

## What was found

| Defect | Fix | Test |
|---|---|---|
| **A loaded TTL node could be deleted early.** The reaper took its age from its mzxid, which was ZooKeeper's and so looked very old. A node that its owner kept setting during a following import went right after the cut-over. Any loaded one went three seconds after its last child. | Until it is set here, such a node counts from its entry in the list of nodes to reap, and each round that changes it renews that entry. | `LoadTest` |
| **Damage in the last log file passed for its end,** if it hit a record's length or last byte, or zeroed the record. The import dropped all later writes and reported success. | A record counts as unfinished only if zeros follow it. `--incomplete` now also accepts a damaged record. | `ReplayTest` |
| **An unreadable snapshot was passed over even if the log ended before it.** An import without `--follow` then loaded an older tree and reported success. | That is refused without `--incomplete`. | `ReplayTest` |
| **The audit log showed a password** after the shell's usual `setAcl /a auth:user:password:cdrwa`, or a secret in a misspelt id. | A line shows only the part of an id that is known to be a name. | `AuditTest` |

For the TTLs we could have stored the moment of the opening, and counted from that. It would have been a new stored format, so we did not. The price is that the
load's own time counts against a short TTL. Going by the node's mtime would have made short TTLs depend on two machines' wall clocks.

## What is left

These come from reading alone.

- Nothing shows that the last log file, or the last of an epoch, is missing. Nor is a damaged length noticed if it points into the padding.
- `export --backup` has no `--above`, and ZooKeeper cannot tell a client that has seen lost writes. The guide now says to restart the clients.
- A restored store knows which clients have seen too much only by the backup's zxid. A backup of that store, taken before servers have expired those clients' sessions, forgets it.
