# One ceiling for all restores

2027-01-08 · current

## Problem

[Each restore jumped from its own backup](restoring-above-what-was-lost.md), by that backup's age and an hour. On real processes we restored A, backed that cluster up as B, restored B, and restored A again.
A lock's czxid fell from `0x55a629d40000` to `0x2b1ce8e80000`, since B had two hours of slack in it and A only one. Restoring yesterday's backup by mistake, and then today's, did the same.

## Zxids

Restores can only be in order if where each one starts is one rising function of the time, whichever backup it has.

| Option | Verdict |
|---|---|
| One ceiling for every tree, from the date of the first release. | It needs no state, but in 2035 nobody could restore without `--above`, even a tree that was a day old. |
| The date and zxid of a tree's first backup, kept in the store. | Exact, but a backup of 0.3 has neither, and so would never agree with a later one. |
| **The same, rounded down to zero on a 1 January.** | Chosen. `Ancestry` is then just a year, and backups of 0.3 get 2027. A tree whose zxids are already higher takes an earlier year. |

The price is that a first restore spends up to a year of the eight that a ceiling lasts. The hour of slack is gone, because anything that a restore adds to the ceiling is unknown to the other backups.
A tree that has backups of 0.3, and gets its first of 0.4 after 2027, has two ceilings. The note below covers that.

## Names

A ceiling cannot work for names: 2^31 of them over eight years are 8 a second. We reasoned through these, and built only the last.

| Option | Verdict |
|---|---|
| All backups of one day count their age from one moment. | Our first guess. It breaks the commonest order, the newer backup and then the older: the names that were given out between the two are no longer covered. |
| A backup of a cluster that has just been restored gets less slack. | It mends the example, but a burst after such a backup would have its names given out twice, which is worse than going back. |
| **A restore leaves a note beside its backup.** | Chosen. It has the names that its tree has skipped, and the next restore adds those. To add only the difference between the two trees failed a random test. It lowers no margin, and also carries an `--above`. It fails if the files are in different directories, and the command says so. |

We looked again for a margin that needs no note. A restore that knows only its backup and the clock must clear a restore of any older backup, whose margin is 1,000 for each second of that one's age.
So even a fresh backup would need 1,000 for each second of the tree's life, which passes 2^31 in 25 days. To cover only backups of the last week would add 600 million to every counter at every restore. It stays [a stated limit](../../../docs/recover/data-loss.md).

**Tests.** `RecoveryTest` makes 100 random histories of 24 backups and restores of a tree that serves as fast as FoundationDB can. `BackupAndRestoreTest.norThoughABackupOfTheRestoredClusterIsRestoredInBetween` is the example.
