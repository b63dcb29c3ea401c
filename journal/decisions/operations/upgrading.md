# Upgrading one node at a time

2027-01-05 · current

## Problem

An upgrade was a full stop, or a backup and a restore. There were four separate version numbers: for the store's messages, its files, the
messages between servers and the stored keys. Each had to match exactly. We were asked that neighbouring versions work together, that a cluster can be rolled
forward and back under load, and that a new format is used only once the operator confirms that every node has it.

Whatever this release lacks of that cannot be added later, because it is the old side of the first upgrade.

## Options

These were weighed on paper, and only the chosen ones were built.

| Who decides the format | For and against |
|---|---|
| Each link agrees on the newest that both ends have | It needs no operator. But it does nothing for what is stored, which a third node or a rollback must read. |
| A setting on every node, as Kafka's `inter.broker.protocol.version` was | It takes a second rolling restart, and nothing checks it. |
| A number for each of the four | It is finer than any operator needs, and there would be many combinations to test. |
| **One number for the cluster, kept in the cluster**, as Kafka's `metadata.version` and CockroachDB's cluster version are | Chosen. It is named after the minor version, so a mismatch names two versions without a table. |

Servers have no lasting membership, so a frozen or cut-off one cannot be asked before the format rises.

| What stops an old server that wakes afterwards | For and against |
|---|---|
| Servers register, and a silent one blocks the confirmation | Every server that ever died would have to be removed by hand. |
| It reads the format with each tick | For up to a tenth of a second it would act on data that it misreads. |
| It reads the format with each request | That is one more lookup for every request, all on one key. |
| **The format is a marker of a log that every server tails** | Chosen. Every decision and reply already waits for that tail to reach its version, so this adds no trip and no lookup. |

| What the test upgrades to | For and against |
|---|---|
| The same build, told to pretend that it is older | Its "old" nodes could read the new bytes, so a writer that ignored the format would pass. The first release would also carry an old format that nobody ever had. |
| An earlier commit | None has this mechanism, and a shallow clone has no earlier commit. |
| **These sources with a patch, built as a second release** | Chosen. It tests the release that is shipped, as the old side. The patch must be kept applying. |

## Choice

`Release` says which formats a build has. The format in use is kept in two places, since FoundationDB has no layout and a store node knows no key of the servers.
For the built-in store it is a field of the layout, so it changes at one round of the order log, and every node and client learns it as it learns any layout. For the servers it is one key.
`signalbox upgrade --confirm` asks every node, raises the key, and then asks the leader, which checks the members again.

Nothing is negotiated. Readers take every form that they know, and writers look at the format in use. The check before confirming only spares nodes from being stopped.
Safety rests on each process stopping when it meets a format that it lacks: a store node before it logs that layout, and a server before its watermark passes that key.

### What was measured

`UpgradeTest` restarts three store nodes and three servers 26 times, by SIGTERM or by a kill, in turns with the usual faults.
All of these ran on one shared machine, so they give counts and no times.

| Run | Result |
|---|---|
| `UpgradeTest`, its first run | 40 node faults, 130,440 answered requests, and every promise held. |
| `FoundationDbUpgradeTest`, on FoundationDB 7.3.79 | Every promise held. |
| `chaos --all-faults --upgrade-to`, from two tarballs | It failed: a node that was to replace a dead one never joined. That was [an older bug](resizing-for-operators.md#wrong-guesses). |
| The same seed, with that mended | 51 node faults, 202,104 answered requests, and every promise held. The store had a node replaced, and grew to five, in mid-upgrade. |
| A stand-in that stores nodes in the new form without waiting for the confirmation | Five promises broke, among them *fresh* 736 times. So the test can fail. |
| The guide, by hand, on three hosts under `bench fleet` at 500 writes a second | No wrong answer, and none of 300 sessions expired. An old server that was frozen across the confirmation stopped when it woke. |

## Wrong guesses

- A store node first turned away any release that lacked its format, and that release then stopped. But a node that comes back with an old disk has an old layout, and would
  have stopped its healthy, newer peers. Formats only rise, so now a node says only "you are too old", which is true however stale it is.
- An import or a restore used to write the mark unconditionally. Run with the new release's command, it would have confirmed the upgrade without a word.

## Limits

- No upgrade has been run at the user's full size, or between two real releases.
- Nothing rewrites stored data, so a release must go on reading every stored form since 0.2.
- The layout's own record is inside many messages and files. A change to it needs a new tag for each of them.
- The files of checkpoints and of backups carry a format, and a newer one is refused, but the stand-in release does not change them.
