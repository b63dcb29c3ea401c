# ZooKeeper 3.4's C client lost the second event of a zxid

2027-01-05 · current

**How it showed.** One multi fired two watches, and the connection broke between the events. The second never came. ZooKeeper 3.9 loses it too.

**Cause.** That client takes the zxid of every frame for its last one, events included. So at its reconnect it claimed to have had all events of that zxid.

**Fix.** Its events carry the zxid -1, as they did in the ZooKeeper of its time. `ClientLibrary` knows it by a handshake with no read-only byte, together with the C library's xids, so Go and Node.js
still get zxids. There is no cost: this client shows them to no application.

**Test.** `ClientHabitsTest.anOldCClientThatIsCutOffBetweenTwoEventsOfOneZxidGetsTheSecond`.

**Attempts to break it.** A second reading found no way to.
