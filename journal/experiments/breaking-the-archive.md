# Breaking the archive

2027-01-08 · current

A tester who had not written them followed [the guide](../../docs/recover/archive.md) to `archive`, `history`, `inspect lock --at` and `restore --archive`, on real local clusters, with kazoo.
The loads were small, and nothing ran on FoundationDB. We did not measure the lag or the CPU, nor try the alert or the deletion of old files.

## What held

| Run | Result |
|---|---|
| Six recording clients sent creates, sets, ACLs, deletes, sequential and ephemeral nodes and multis, with odd names and up to 120 kB. The archiver, both servers and two of three store nodes were killed in turn. | Before the fixes 6,915 changes were acknowledged, and after them 5,282. The archive had each, with its session and data, and its zxid where the reply gave one. It had none that nobody had sent. |
| That subtree was deleted and put back, and then an empty store was filled. | Data and ACLs were equal, and in place all versions were higher. |
| Containers, TTL nodes, null data, 1 MB, a read-only ACL, a hard quota, `--to`, `--dry-run`, `--overwrite`. | As the guide says. A watch fired, and the quota was enforced again. |
| A lock's holder was killed. | `history` had the expiry's delete, and `inspect lock` the right holder before and after. |
| A restore of 20,000 jobs was killed at 1,434. One of those was consumed, the archiver killed, and the restore run again. | 19,998 jobs: neither that one, nor one that was consumed before the mistake. |
| 12 MB of writes over a backlog of 8. | A gap. `restore` and `inspect` refused it, and `history` exited with 3. |
| Each of seven files was cut by three bytes. | Each command that needed the file named it. The modes were 600 and 700. |

## What we fixed

| Fault | Fix |
|---|---|
| **Default settings could lose a value.** A multi had one node of 500 kB and 1,000 with the ACL `auth`, from a session with 40 ids. That transaction came close to the limit, so the stream left out all data over 16 kB. The next set replaced them. | Only a request with more data than the default limit is recorded without them. Any other is recorded whole, or refused as too large. |
| **A mistyped directory, or a disk that was not mounted, destroyed the backlog.** The new archiver took the old for dead after 5 s. The gap then barred every restore in place from before it. | It refuses, until `--off` is given. The price is that command after an archive's disk is lost. |
| A job that was set to "done" after T, and then deleted, came back with its old data, and nothing said so. | The restore lists such nodes, also before a choice is made. |
| `--deleted-until` refused a time in the future, but took such a zxid. A second run would have brought back what was consumed after the first. | It is refused. |
| `5pm`, `today at 17:35`, `17:35 today`, `8 January 2027 17:35` and a browser's `Jan 8, 2027, 5:35 PM` were refused. None of 31 forms was misread. | They are read. |
| With `LC_ALL=C`, `/é` was "not a node's path". | The message names the locale. |

We guessed wrongly that many sets of 1 MB at once would share a transaction, and so lose their data. Twelve clients lost none of 36.

## What stays

The first three have since been mended, by [writing ahead](../decisions/recovery/changes-written-ahead.md) and by [a name for each tree](../decisions/recovery/a-tree-has-a-name.md).

- **A value of 8 MB** came back while the archiver ran. Replaced while it was down, it was lost, and the restore said so. To write it ahead in a transaction of its own would mend that, but needs a second commit in the write path.
  The archiver cannot read the node as of the change, since only a version that the store gave out may be read.
- **Names go back between directories.** Three restores from three directories gave the names 1,011,007, 2,022,008 and 1,034,007, while the zxids rose. With the note copied over, the third gave 3,065,007.
  A note in the user's home would mix up unrelated trees, since a tree has no id.
- For the same reason, an archiver that is pointed at a restored cluster records a gap and goes on in the old directory.
- **A queue that is made anew** gives its old names to new jobs. An old job whose name a new one has, or had, is listed and left out. [The rule](../decisions/recovery/undoing-a-mistake.md#which-nodes-come-back) cannot tell that from a job that was submitted again.
- A second run with `--overwrite` also undoes what a client set after the first.
- In a filled store, 441 of 509 nodes had another ctime and mtime than clients had seen, since the archive puts times in order. The guide now says both.

## The second reading of the changed tests

The new expectations of `RecoveryTest` are exact, as the old were. The other tests' changes only spell zxids in hexadecimal, add an ancestry, or add lines. `ArchiveTest`'s damage case and `ArchiveAndUndoTest` check what they claim.

The random history of restores was **not** as strict: it had been cut from 300 steps to 24, and at 300 it fails, with a counter of 1.1 trillion after 1.2. A restore of another backup adds all that the last had skipped, so margins can double each time, up to a cap of 2^40.
No real counter gets there, but one stops getting its whole margin at about 2^29, which the test does not model. It has 300 steps again, and compares counters up to that cap. [The known issues](../../docs/known-issues.md) have the rest.

One of our own runs failed, since kazoo stops at the error code of an exceeded quota, which it does not know.
