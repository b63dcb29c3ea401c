# A day in the console: one server records, and all keep a copy

2027-01-10 · current

## Problem

The charts lived in the browser's tab for two minutes. A model that used the console as an operator would saw nothing of 20 s of slow disks ten minutes later.
Lists stopped at 200 or 500 rows, and a hot path did not lead to its client.

## Options

Only the choice in bold was built.

| To keep the day | For and against |
|---|---|
| In the store | It outlasts everything. But an outage, which is what one looks for, cannot be written, and it is a new stored form that backups must leave out. |
| Each server keeps its own figures, and the console adds them up | Nothing is sent until somebody looks. But a rolling restart forgets the day, and a dead server's share vanishes from the past. |
| Each server asks all | The questions grow as the square of the servers. |
| **The server with the lowest id asks all, and the others copy from it** | Two questions for each server in 10 s. A new server copies the day from the others. It is lost only if all stop at once. |

The recorder asks what an open console asks, but for the hot paths, whose count is the only part that touches requests. A server that cannot reach the recorder looks for itself.
Points older than an hour are merged by the minute, with the worst latency and not the mean, or one slow look would vanish. That leaves at most 1,740.
Events are differences between looks, so a change of under 10 s can be missed. They name no limit's path, since ACLs may hide that from whoever looks later.

A page of sessions begins after a client's address, and one of ephemerals after a count. A session's id or a path would have been the natural cursor, and either can be a secret from the viewer.

To tie a path to its clients, a server counts a second again, for that subtree alone. To count every pair of client and path always would have cost each open console a map for each client.
