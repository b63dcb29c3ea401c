# Restoring beside a live tree on FoundationDB

2027-01-05 · current

This replaces what [the entry on zxids](../store/zxids-on-foundationdb.md) says about imports.

## Problem

On FoundationDB a zxid is made of the cluster's version, less the version at which the tree began. A restore must put
new zxids above the backup's, and did so by advancing the cluster's version. That version is shared. A rehearsal under a
scratch prefix began at zero, and so advanced it by the live tree's whole age, which doubled that age.

We were told that after 24 rehearsals backups were refused, and that later the servers would not start. We measured one
step in `FoundationDbNeighbourTest`: a single restore took a live tree's zxids from 2.583e17 to 5.167e17, which is from one
year to two of the 35 that it has.

## Options

Only the last was built. The others were rejected on paper.

| Option | Verdict |
|---|---|
| Every tree counts from version zero. | Rehearsals need no jump. But a backup from an older cluster still ages every neighbour, and a cluster that uses version epochs has no room at all. |
| Each prefix has an offset that a restore raises while its servers run. | This is the only one that never refuses. But every process must learn the offset before it converts a version, and a commit in the same batch as the change gets a read version from which it never conflicts with it. We found no simple rule that closed this. |
| Refuse every jump in a shared cluster, and do nothing else. | Safe, but no rehearsal would work. |
| **Fix each tree's first zxid when its prefix is first used, high enough, and refuse a jump in a shared cluster.** | Chosen. What a running process knows never changes. |

## Choice

A prefix's header now holds an *origin* beside its base version. The origin is the greatest of three numbers:

- 2^52, which is above any ZooKeeper with under a million elections, and costs six days.
- The present zxid of each other tree in the cluster, so that a rehearsal works even if its servers start first. Trees past
  2^60, which is four years, are left out, or one wild `--above` would shorten the life of every later tree.
- The backup's zxid and `--above`, if a restore is the first to use the prefix.

The zxids that a tree brings with it lie below its origin, where no version corresponds to them. So a stored zxid now begins
with a byte that says whether a plain number or a versionstamp follows. The slot gave up its spare byte for that. This is a
new format, and a tree of c05ab9a's on FoundationDB moves by backup and restore.

A jump is still possible for a tree that is alone in its cluster. With anybody else's keys there it is refused, because even a
neighbour that is not ours would stall for a recovery. The refusal names the way out, which always works: restore under a new
prefix before its servers start. The test now restores three times beside a year-old tree, once with zxids ten years old,
and the live tree's zxids stay within an hour's worth of where they were.

## Wrong guesses

The first round weighed a jump as costing the neighbours one recovery. It did not think of a neighbour that was also ours,
for which the version is a resource that runs out.
