# An import died on an ACL that was newer than the snapshot's table

2027-01-06 · current

A tester of the operator's tools took and released a lock with an ACL of its own while ZooKeeper wrote a snapshot. Every kind of import then ended in `Failed to fetch acls for 225`, though the files were whole. ZooKeeper does not start from them either.

**Cause.** A node names its ACL by a number, and the table of those is written before the nodes. So a node may have a number that the table lacks, and applying the log looks it up.
Worse, the table gives that number to the next new ACL, so that the node would have another's, and its delete would drop that one from under its owner.

**Fix.** Once the snapshot is read, and before any number is given out, `ObservedTree` gives each such node a mark in place of an ACL. The create or `setACL` that brought the number is in the log, and replaces the mark.
If one is left, the import refuses and names the node. With `--incomplete` it warns, and the node's ACL allows nothing.

**Tests.** `FuzzySnapshotTest`: `theImportIsWhatClientsLastSaw` and `anAclThatNoFileHasIsRefusedOrElseAllowsNothing`.
