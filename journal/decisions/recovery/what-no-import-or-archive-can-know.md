# What no import or archive can know

2027-01-09 · current

Three known issues were looked at again for a fix. These are arguments, and no code was written.

**A missing log at the end of an epoch.** Take two histories of a ZooKeeper without digests, which came with 3.6. In one, a snapshot is followed by an election. In the other it is followed by a write, in a new log file, and then by the same election.
If nothing later touches that node, and that file is lost, both leave the same bytes and the same last zxid. So an import takes both or refuses both. The first is ordinary, since a new leader takes a snapshot.
To refuse it would make `--incomplete` usual, and that turns the checks off which do find gaps. A second member's files would tell, and an operator can compare two rehearsals. `ReplayTest` has the case.

**A member that is out of reach.** A member that is down and one behind a firewall both answer nothing, and either can be started tomorrow. Only a change to that member, or to its clients, can stop it.
To demand an answer from each would bar the cut-over from an ensemble that has lost a machine, and would not cover a later start.

**A backlog without room.** While the archiver is away, clients can write more than any finite room holds. The store must then drop history or refuse writes. To refuse would stop every lock's release because a backup tool is down.
To spill to disks, or to keep deletions and drop data, only moves the limit, as `--backlog-mb` does. No write is lost from the tree, and the gap is recorded, so that no command answers across it unasked.

## An attempt to refute this

A model that had not written it found two holes. Both led to fixes, of [the archive](../../bugs/recovery/bug-a-dead-archiver-lost-history.md) and of [the import](../../bugs/migration/bug-an-import-did-not-count-the-nodes.md), whose entry says what is left.

- The store need not refuse releases. It could refuse only growth, as a full one does, since the history of deletes is bounded by the tree. A dead archiver would then stop sets and new locks, so the gap is a choice of availability, and no necessity.
- The two histories look the same only in their files. A following import also asks `srvr`, whose count of nodes would show a lost create or delete, though not a lost set.
