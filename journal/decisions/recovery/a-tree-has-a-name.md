# A tree has a name

2027-01-08 · replaced in part by [Names repeated, or zxids went back, after a restore](../../bugs/recovery/bug-names-repeated-after-a-second-restore.md)

**The problem.** [Three restores from three directories](../../experiments/breaking-the-archive.md#what-stays) gave the names 1,011,007, 2,022,008 and 1,034,007, since [a restore's note](one-ceiling-for-all-restores.md) lay only beside its backup. An archive is always another directory than the backups'.
And an archiver that was pointed at a restored cluster went on in the old archive. Both came of a tree's having no identity.

## Why no floor from the time will do

Suppose that a restore knows only its backup and the time. It must clear any restore that *may* have come before it, with what was served since at R names a second. That one had to clear another, and so on back to the first backup.
So it must add R names for each second of the tree's life, whether or not anything was ever restored. At our 1,000 that passes 2^31 in 25 days. A rate that lasts eight years is 8, and then two restores of one file a minute apart repeat names after 480 creates, which is worse than going back.
To refuse is no way out either: a second restore looks just like a first. So something must be remembered.

| Where | Verdict |
|---|---|
| In the store. | It is what was lost. |
| In the zxids, which old clients bring back. | They may come after the first name has been given out. |
| One note for each account. | Unrelated trees would raise each other's counters. |
| **One for each account and tree, besides that in the directory.** | Chosen, and the only one built. The later of the two counts. |

A restore that shares neither with the last still cannot know of it. Nor can any margin take a counter across 2^31. Both are [stated limits](../../../docs/recover/data-loss.md).

## The name

`Ancestry` has a *tree*, which is made of the zxid and the time of the first backup, and a *branch*, which each restore but a planned move sets to the zxid that it starts above. Backups and an archive's bases already carried that record.
An archiver that cannot go on where it stopped compares the store's with that of its newest base, and refuses another tree or branch before it writes anything.

**The tests.** `RecoveryTest` runs its random histories with only a directory in common, and with only an account. `ArchiveTest.aClusterWithHigherZxidsIsItsOwnOnlyAfterAPlannedMove`.
