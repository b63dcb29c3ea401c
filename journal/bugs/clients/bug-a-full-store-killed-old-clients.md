# A full store killed old clients

2027-01-06 · replaced by [No room is a system error](../../decisions/clients/no-room-is-a-system-error.md)

A tester of the clients found this. In a full store, one refused create ended a Node.js process with `Unknown code: -125`, and stopped kazoo 2.8's connection thread for good. Both lost their locks.

**Cause.** Neither library has a name for `QUOTAEXCEEDED`. ZooKeeper sends it only for a hard quota, which their users would not set. Signalbox also sends it for want of room.

**Fix.** Node.js gets `SYSTEMERROR` in its place, in a multi's steps too (`ClientLibrary.adapt`). It shows by its short handshake, so Go gets that too, and calls either an unknown error. Telling them apart by a first xid of zero failed an attack, since Node.js counts on after a reconnect.

**Test.** `FullStoreTest.nodeJsIsRefusedWithAnErrorThatItKnows`.

## Still open

kazoo 2.8 sends the same handshake and the same create as kazoo 2.11 and the Java client. Those are promised `QUOTAEXCEEDED`, and applications tell a full store by it. So two runs that look the same need different answers. `FullStoreTest.andSoIsAnOldKazoo` is expected to fail.
