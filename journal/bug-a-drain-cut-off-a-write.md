# A drain cut off writes, and said that it had answered all

2027-01-05 · current

**How it showed.** In a rolling restart on slow disks, a server closed a connection 0.7 s after SIGTERM with two writes unanswered. Both took effect, and the log said that every request had been answered.

**Cause.** The server had been [shedding](shedding.md) clients to the one that had just restarted. A connection that is shed is closed after a second whatever is under way, and that timer still fired during the drain.
A server that lost the store during its drain also hung up on everybody, and the drain then found no connection left and reported success.

**Fix.** The shedder's deadline does nothing once a drain has begun, which has its own. A server that has lost the store must still let its clients go, so its drain now ends with the warning that requests were left unanswered.

**Tests.** `SheddingTest.aDrainAnswersTheWritesOfAConnectionThatWasBeingShed`; `DrainTest.aServerThatLosesTheStoreAndHangsUpDoesNotSayThatAllWasAnswered`.

**What is left.** On real processes, one connection of 28 was then still cut off with writes that took effect. Its client saw that 13 ms after the signal was sent, so the shedder's second probably ran out before the server had heard of it.
Only a shedder that never cuts off a write would end that. We have not tried one.
