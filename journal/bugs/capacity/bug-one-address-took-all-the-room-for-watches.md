# One address took all the room for watches

2027-01-10 · current

**Who found it.** A model, testing the limits of an earlier release. It stayed open in 0.6.

**How it showed.** Many sessions from one address, each with a watch or a few, filled a server's room for watches. So did sessions that it abandoned. Every other client then got `SYSTEMERROR` for its first watch, and could not wait for a lock.

**Cause.** The room is shared by session, and sessions are free.

**Fix.** A session that is refused, and would have no more than a dozen watches, gets them from a reserve that is shared by address. A cap on an address was rejected before, since all clients behind a proxy have one. A reserve refuses nobody who was served before, and needs accounts only for those who borrow.

A loan is kept by session, and ends only when nothing is counted for that session. If it ended with the connection, each reconnect would free the reserve and keep the watches.

**Cost.** Watches may take a sixteenth more of a server's heap, and so of the store. Each session has one more small object.

**Still open.** A client with more than a dozen watches, or at the stranger's own address, is still refused. A stranger with hundreds of addresses fills the reserve too. No server knows the store's size, so watches can still fill a small one, and `MemoryBudgetTest` keeps its two marked tests.

**Tests.** `OneAddressTest.itsManySessionsLeaveRoomForAnothersWatches`, which was expected to fail, and `theRoomThatTheyHadComesBackWhenTheyExpire`.
