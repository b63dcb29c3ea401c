# Listers of a huge directory were hung up on

2027-01-06 · current

**How it showed.** The promise check ran `bench greedy` with six nodes on four cores. In two runs, 61 and 41 of the hundred clients that list a million children lost their connections, all at once.

**Cause.** We logged who closed each lister's connection. It was `Liveness`, which hangs up on a client whose call waits, whose lease has lapsed and whose ping is overdue. The listers ping after 2 s without a byte, and had not been heard from for 5.3 to 6.5 s.
Those closes came as the stage ended, so they may not be the check's own case. But a turn of the loop then took up to 2.6 s, and its timers run after it has read its sockets. So a ping could lie unread while its client was found silent. That could befall any client, stock ones too.

**Fix.** Before it hangs up for a missed ping, a connection asks whether anything has come that is yet to be read (`Link.hasUnreadInput`). Only Linux tells. The turns [are shorter too](bug-greedy-clients-together-filled-the-heap.md#shorter-turns).

**What stays.** A client that really does not ping, or gets no core to do so, is still hung up on once its call has waited for T/3 and 1.5 s. ZooKeeper would answer it until T. Take two clients that hold a lock, send a call and then nothing, and whose answers are ready 0.9 T later.
One is alive. It trusts its lock for 2T/3 after the answer, so its session must then live until over 1.5 T. The other is paused, and its lock is promised to go by T + 5 s. The server sees the same of both, so for a timeout of 10 s or more it cannot answer. Hanging up leaves the live one time to reconnect, and its session lives on.
Only the C client can be told apart from a paused one, [by padding that it is known to drop](../clients/bug-c-client-hangs-during-a-batch.md).

**Tests.** `SocketFloodTest.aClientWhosePingHasYetToBeReadIsNotHungUpOn` and `GreedyPeersTest.aLinkKnowsOfAFrameThatItsLoopHasYetToRead`. `SocketFloodTest.aClientThatDoesNotPingWhileItWaitsIsAnsweredWithinItsTimeout` is expected to fail.
