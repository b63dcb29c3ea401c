# A drain cut off writes, and said that it had answered all

2027-01-05 · current

**How it showed.** In a rolling restart on slow disks, a server closed a connection 0.7 s after SIGTERM with two writes unanswered. Both took effect, and the log said that every request had been answered.

**Cause.** The server had been [shedding](../../decisions/sessions/shedding.md) clients to the one that had just restarted. A connection that was shed was closed after a second whatever was under way, and that timer still fired during the drain.
A server that lost the store during its drain also hung up on everybody, and the drain then found no connection left and reported success.

**A failed attempt.** We first made the shedder's deadline do nothing once a drain had begun. On real processes one connection of 28 was still cut off, 13 ms after the signal, before the server had heard of it.

**Fix.** The shedder has no deadline. Shedding is optional, so it waits for every request that it has taken. The deadline was there because a retiring connection heard no pings, and [now it does](../sessions/bug-drain-expires-a-live-session.md).
A server that has lost the store must still let its clients go, so its drain now ends with the warning that requests were left unanswered.

**Attempts to break it.** A tester found that a server whose requests took seconds stopped shedding for an hour. Nobody had left when its round was judged, so they seemed to have nowhere to go. A client now counts once it has left (`clientsThatAreSlowToLeaveAreNotTakenToHaveNowhereToGo`).

**Cost.** A client with a long pipeline, or on an overloaded server, moves only when that has been answered. Its later requests wait as long for their `CONNECTIONLOSS`.

**Tests.** `SheddingTest.sheddingWaitsForAWriteHoweverLongItTakesAndLaterOnesHaveNoEffect` and `aDrainAnswersTheWritesOfAConnectionThatWasBeingShed`; `DrainTest.aServerThatLosesTheStoreAndHangsUpDoesNotSayThatAllWasAnswered`.
`aSessionWhoseRequestsAreSlowDoesNotExpireForBeingShed` expected its client to be cut off with a write under way. It now expects the answer, and then the move.
