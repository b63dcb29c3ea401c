# A store that was set back needed an option

2027-01-09 · replaced in part by [Every cold start may be a rollback](../../decisions/recovery/every-cold-start-may-be-a-rollback.md)

**Found by** a model, reading the guides' limits.

**How it showed.** After a real `fdbrestore`, and on a rebooted lone node's old copy, the name `n0000000001` was given out twice, unless the operator ran `reopen --set-back`.

**Cause.** [We had looked for a sign](bug-a-lone-nodes-old-disk-kept-sessions.md) only in what is set back.

**Fix.** Both leave one outside it.

- FoundationDB keeps each tag's last restore among its system keys, with its ranges and its version (`Restores`). A starting server settles a loss if one covers its prefix, and the tree has not been used since that version. That stores nothing new, so an upgrade takes no old restore for a new one.
- No copy of a file keeps its time of birth. A lone node keeps a file that holds its own (`Birthmark`). It makes that anew each second, since a model showed that `rsync` leaves an unchanged file alone. If that is wrong, and it has no crash mark to go by, a lone node reports a loss.

With `fdbrestore` 7.3.79, names jumped and the old session ended in the same cluster, in a new one, and beside a neighbour, which kept its session. A lone node's names jumped whether the copy replaced its directory or was written over it, and not at the next reboot. Each ran once.

| Other option | Verdict |
|---|---|
| FoundationDB's `metadataVersion`, which each restore raises | Other layers raise it too. |
| A file's inode, or its ctime | The first is used again, and the second changes with each `chown`. |
| Count a session's writes in the spare bits of a read's zxid. | Not built. It skips no name. And a client's last zxid may be a write's, which has none to spare, so each write would need a row of its own again. |

**Cost.** A lone node that is moved by copying its files, to another machine or across a reboot, ends its sessions and skips names though it has lost nothing.

## What no rule can mend

A snapshot of a whole disk has every byte of it. Take one run in which the power fails at a state S, and one in which the node serves on, is switched off, and gets S back. It starts with the same disk and clock in both, so a new client's create gets the same name. Either that repeats, or every loss of power skips a margin, of which [40 use up all names](bug-a-margin-took-names-past-an-int.md).
The same goes for snapshots of FoundationDB's disks. Its record is also lost if another restore takes the same tag before any server has started.

**Still open.** A copy that was made under 0.4 has no such file. Old copies under several nodes have [an entry of their own](bug-old-copies-under-all-nodes-went-unnoticed.md).

**Tests.** `FoundationDbSetBackTest`, `BirthmarkTest`, `LoneOldDiskTest`, and `SetBackStoreTest`, which has the open cases too.
