# Raising a tree of 0.2 when it is opened

2027-01-08 · replaced by [the migration of a stopped cluster](migrating-a-stopped-cluster.md)

## Problem

Twenty branches in the servers wrote the forms of 0.2 until an upgrade to 0.3 was confirmed. They ran through all the code that was about to be rewritten, and served only a cluster that still had servers of 0.2. But data of 0.2 must open in every release.

## Options

| Option | Remark |
|---|---|
| Refuse such a tree, and have the operator go through 0.3 | The data would not open whole. |
| Keep the branches | Each would have had to be written again, and tested. |
| **The first server raises the tree's mark to 0.3** | That is all that confirming did, so there is no new migration. A server of 0.2 stops when it sees the mark. One of 0.3 goes on, so rolling back to that still works. |

## Choice

The last (`FormatCheck`). Every old decoder stays. Commands such as `backup` read a tree of 0.2 and leave its mark alone. The store keeps its format until the upgrade is confirmed, since it must elect a leader to change it.

Seven tests went with the behaviour that they held: three of `OverfullStoreTest`, and one each of `AbsenceTest`, `ExpiryClockTest`, `InheritedTtlTest` and `ShortConnectionsTest`. The one in `AbsenceTest` was also the only test of a planted defect, which we missed. It has a new one.
