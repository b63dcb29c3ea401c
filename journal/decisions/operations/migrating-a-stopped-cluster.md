# Migrating a stopped cluster, and writing no old format

2027-01-09 · current

## Problem

0.5 could write the formats of 0.3 and 0.4 as well as its own. That took 49 checks in 36 files, and two whole mechanisms: a pass that
raised every node's counter after a loss, and a promotion that folded name offsets into counters. They served only a cluster that still had
older programs in it, and they ran through code that was about to be rewritten. But the data of every earlier release must still open.

## Options

These were weighed on paper, and only the chosen ones were built.

| What happens to a store of 0.2 to 0.4 | Remark |
|---|---|
| It is refused, and the operator goes through 0.5 | The data would not open whole, and an old release would have to be kept for good. |
| A command rewrites the disks offline | It is a second way to read and write every file, it must be run on each node, and it does nothing for FoundationDB. |
| **The nodes raise the format as they start, if no older node runs** | No row has to change, since every reader of an old row stays. It is what [0.4 did for 0.2](raising-an-old-tree.md), with a refusal added. |

| Who raises the tree's mark | Remark |
|---|---|
| Any command that meets it | `backup` or `inspect`, run from the wrong directory, would take away the way back. |
| Only a server | After `fdbrestore` a server must first settle the set-back, which writes name offsets. It could never start. |
| **A server, and the settling of a set-back** | Every other command refuses, and says what to do. |

## Choice

`Release.CURRENT` has the formats 0.5 and 0.6. Anything older *awaits migration*.

- **A store node** listens for 1.25 s before it opens its logs. If it hears an older store node, or a server of 0.4 or before, it stops, with its disk as it was.
  Otherwise the leader's first step raises the layout to 0.5, and only then are clients welcomed. So a client that is shown an older format knows that older nodes serve it, and stops.
- **A server** uses `ServerLookout`, as an export does. If an older server ticks, it stops. If killed ones are still listed it waits for 3 s. Then it raises the mark to 0.5.
  Until then its tail stands still, and it closes clients' connections.

A node that is dead, paused or cut off cannot be asked, and must not hold the data hostage. It stops when it meets the raised format, as after any confirmation.

The format goes to 0.5, and not to 0.6, so the operator can still choose 0.5.0.

## The runs

0.2 is 8548b163, 0.3 is cb78f24f, 0.4 is d1f56b7f and 0.5 is 7a7b1356. All ran on four cores of a machine whose load average was about 100, so no time here means anything.

Each release ran three store nodes and two servers, beside six official clients. Each client held an ephemeral and a watch, checked every read against its acknowledged writes, and kept its session throughout.
New nodes were first started beside the old ones. Then all were killed and started as 0.6. A server of 0.5 joined, the upgrade was confirmed, and all were killed once more.
A *tree* is 1,216 nodes of every persistent kind as the client reads them: data, ACL and all of the Stat. The code was 4eb3c671.

| From | A new store node, server and command beside old ones | Acknowledged writes, all found | The tree after each step | Its backup | Its archive |
|---|---|---|---|---|---|
| 0.2 | Refused | 32,712 | The same | The same | It had none. |
| 0.3 | Refused | 34,326 | The same | The same | It had none. |
| 0.4 | Refused | 30,547 | The same | The same | **Failed:** a ctime was 2 ms off. |
| 0.4 again, with 256 nodes, and a store node of 0.5 for a while | Refused | 20,030 | The same | The same | The same but for one time, 2 ms off |
| 0.5 | Does not apply | 25,651 | The same | The same | The same |

A restore skips names, so its cversions were not compared. Each archive that passed was restored as the old release had left it, and again after an archiver of 0.6 had gone on in it.
An archive of 0.4 has one time for each change, which it moves to keep the changes in order. [The guide](../../../docs/recover/archive.md#filling-a-new-store) says so, and no reader can undo it. The second run allowed for that.

The `chaos` of 0.5 also rolled a cluster to 213412f2, back and forward again, and confirmed it, among 39 node faults. Every promise held, in 291,024 answered requests. It ran with `--undisturbed=false`.

`OldReleasesTest` keeps smaller disks, backups and archives from the same four builds, and `OldBackupTest` has a backup of 0.1.

## Wrong guesses

- The first disks for that test had no checkpoint, so they tested only the logs. A release writes one only after megabytes of writes. Those were made of zeros, and as a zip the four sets still took 11 MB. With smaller heaps, and as `tar.xz`, which sees that three nodes hold the same, they take 1.1 MB.
- We expected a refused store node to leave every byte alone. In two runs it did not. In the one that we looked into, it had deleted files named `*.draft`, as every start does. No log or checkpoint had changed.
- The settling of a set-back first migrated the tree and then looked whether it had anything to do. Once every command looked for a set-back, a `backup` would have raised any old tree that `fdbrestore` had ever written.

## Tests that went

These held only the writers that are gone: one each of `OneSyncTest`, `EvictionTest`, `LockGracePeriodTest`, `LostNumbersTest`, `MoveTest` and `RosterTest`, three of `PromotionAndLossTest`, `VersionsTest`, and the planted defect `store-carries-before-the-upgrade`.

## Not tried

- FoundationDB. Its migration is the server's half, which `StoredFormatTest` checks in virtual time and the runs above took on the built-in store. But a server's refusal beside a real older server can occur only there.
- A standby's store of 0.4, and a migration with TLS, with a dead store node or of a full store.
