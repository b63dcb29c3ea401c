# A cache that restarted was refused its watches

2027-01-06 · current

**How it showed.** A tester of the stock clients killed and restarted a client with 250,000 watches, on a server of 1 GB. It was refused the last fifth of them, and kazoo, which has no name for that error, stopped. Version 0.2 serves it.

**Cause.** [Abandoned watches stay charged](../capacity/bug-abandoned-watches-filled-the-store.md) until their session expires, and a large session gets no more once half of the room is in use.

**Fix.** Abandoned watches take no heap, so they no longer count towards that half. They do take room in the store, so all together must stay under three quarters, as for a session that moves.

**Still open.** A cache of over three eighths, or one that crashes several times within its timeout, is still refused. A stranger who fills the store sends the same requests, and a full store stops every lock, which is worse.
A room of their own for abandoned watches would only move the bound, and would raise what a stranger can leave in the store. A server would need to know how full the store is, and the contract tells it only that it is full.

**Tests.** `MemoryBudgetTest.aCacheWithAThirdOfTheRoomGetsItsWatchesAgainAfterACrash`. `andAfterEveryFurtherCrash` is expected to fail.
