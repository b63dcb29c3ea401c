# An import cuts over only on evidence

2027-01-09 · current

**Found by** a model that compared the import's assumptions with other people's setups, on 0.5.

## Problem

`import --follow` took the absence of a sign of life for a stop. Each setup that hid a sign was a new bug, and three more turned up:

| Setup | The guess | What happened |
|---|---|---|
| A member votes, but its election port refuses connections. | A refusal means that it has stopped. | `Safe to stop` while all three served, and an acknowledged write was lost. |
| A lone server runs in a container, with its `zoo.cfg` behind an absolute link. | No process was found, so none runs. | It cut over, and both services gave out one lock. |
| A member's address is `[fd12:3456:10:20:a1b2::7]`. | Our own patterns can read `server.N`. | It probed the host `fd12:3456`, and never cut over. |

## Choice

A server has stopped only if it was seen to run and then seen to stop, or on the operator's word. A search that fails now costs a wait, where it cost writes.

- `Sightings` has the rule for members: an election port that was open and now refuses. `FollowedServer` has it for a lone server: a process that was found and has ended, or a named port that answered and now refuses.
- The operator's word is `force`, as before, or the new `--stopped`. Without that option the rule would bar an ensemble that has lost a member from ever being safe. It also serves a member whose machine is off, for which 0.5 needed a zxid from the operator.
- ZooKeeper's `QuorumMaj` and `QuorumHierarchical` read the members and say who is a quorum. Five patterns went, and weights now count as they do in ZooKeeper.
- The client port comes from `zoo.cfg`, so the reader of `/proc/net/tcp` went.
- A log is known by its inode and not by its name, and only a process that has it open for writing counts. Otherwise the end of a backup tool would pass for ZooKeeper's.
- Links are followed from the process's own root. Each link's time counts as a change of the configuration, which closes [the swapped directory](../../bugs/migration/bug-import-counted-an-old-list-of-members.md) too.

## Options not taken

These were argued, and none was built.

| Option | Why not |
|---|---|
| Mend the three cases. | Earlier fixes had done that, and each left the next guess in place. |
| Delete the search through processes, and require `--zookeeper` and `--zookeeper-config`. | The guide of 0.5 gives neither, and what follows it must keep working. Nor does anything else tie a port to the files that are read, or show that `zoo.cfg` has changed since the start. |
| `QuorumPeerConfig.parse` for the whole file. | It turns unknown keys into system properties of the importer, and opens `myid` and the dynamic file from our root and not the container's. Its two classes for the members do neither. |
| Ask the leader for its followers by `mntr`. | That word is off by default. |
| Probe the other members' client ports too. | The files seldom name them, and a `localhost` there would lead to the followed server. |

## What stays

- A firewall that begins to reject an election port during the import looks like a stop. So does the death of that one listener.
- A server can be started again after the last look.
- An import without `--follow` sees nothing run. Its `--last-zxid` is the operator's word, and the signs can only contradict it.

**Cost.** An import that starts after a member has stopped needs `--stopped`, and says so before it loads. The followed member now logs a look at its election port once a second, as the others did.

**Tests.** `SightingsTest`, `ActivityTest`, `EnsembleConfigTest`, and on a real ensemble `FollowingImportTest.aMemberThatWasNeverSeenCountsAsRunningUnlessTheOperatorNamesIt`.
