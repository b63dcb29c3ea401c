# Exporting to ZooKeeper

2027-01-05 · current

## Problem

An operator who tried c05ab9a would not adopt it, partly because there was no way back. ZooKeeper must start from what we
write, with data, ACLs, Stats, counters and sessions.

Sessions are the hard part. ZooKeeper stores no password. It derives one from the session's id with a fixed seed, and tells
a client with any other that its session has expired. Ours are random, because the id is public: it is in the Stat of every
ephemeral node.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Export sessions that nobody can resume. | Safe, since their locks stay for one timeout and then go. But every client loses its locks. It is what happens if the operator does nothing, with a warning. |
| Always use ZooKeeper's passwords. | Everybody would pay with sessions that can be stolen, for a move that few will make. |
| A setting that gives new sessions ZooKeeper's passwords. | The sessions that hold locks are the old ones, so it would have to be set from the first day. |
| **A setting that changes a session's password at its next reconnect.** | Chosen. The answer to every handshake carries a password, and the client keeps that one. A rolling restart reconnects them all. |

## Choice

With `session.exportable=true` a server answers each handshake with ZooKeeper's password for that session. The answer may be
lost, and the client may next reach a server that has not been restarted yet. So the session's record keeps both passwords
until the client has shown the new one, and every server accepts either. The export counts the sessions that would be
locked out. We tested the change of password with the Java client and Curator only.

The export is a [backup](../recovery/backup.md) into memory, from which ZooKeeper's own classes build a tree and write a snapshot. Writing
the format ourselves would have saved the memory, but a ZooKeeper needs that much anyway. `ExportTest` starts a real ensemble
from it while Curator clients hold locks, and compares every Stat.

## Wrong guesses

These came from reading ZooKeeper's source, before a test could find them.

- We meant to name the snapshot by our own zxid. ZooKeeper reads the low 32 bits as a counter, and ours may be about to
  overflow. The snapshot begins the next epoch instead.
- We meant to leave the nodes of a session that has just ended for ZooKeeper to delete at its start. In an ensemble only the
  leader does that, without a transaction, so the followers would keep the lock. The export deletes them.
- Without `extendedTypesEnabled`, ZooKeeper takes a TTL node for the ephemeral of a dead session. All we can do is warn.
