# What the socket shows of events that have arrived

2027-01-08 · replaced by [A close passed for a receipt of events](../../bugs/watches/bug-a-close-passed-for-a-receipt.md)

**The problem.** No client confirms an event, so the server treated all of them as perhaps on their way for four minutes. That had two costs for a healthy client that only listens.
At every planned move it got those minutes again. And if its events needed more than the room for them, it lost its session and its locks at its next reconnect, to protect a client that is minutes behind.
We had called both inherent, since the *frames* of the two clients are the same. Their sockets are not.

## A planned move

A drain or a rebalance ends the server's output and waits for the client to close. A client that closes then has read up to that end. The server notes its last event in the store (`EventKeeper.noteArrived`), and a replay to persistent watches begins after it.
One-shot watches still go by the client's list.

- **What counts as that close.** The kernel shows that the peer acknowledged our end before it sent its own, and no reset has come (`Arrivals`). And the client has been heard within 2T/3, since one that was paused may give up without reading. Only Linux's native transport tells. Elsewhere events are repeated as before.
- **The race.** The note takes one commit, and begins before the client dials. The next connection reads it after its own two commits, with the client's list. So nothing waits for it, and to lose the race only repeats events. A drain waits up to 1.5 s for its notes.
- **The form.** A server of 0.3 takes any mark that it does not know for a lost event, and every other place beside the log is scanned or cleared. So the mark begins with a zero where that server looks for its zxid.

Twenty stock Java listeners heard of about 950 creates while both servers were restarted in turn. They got 17,186 repeats before and none now, and lost none either time.

**The price** is one commit for each such move, one more read when Go reconnects with a persistent watch, and trust in a proxy. One that acknowledges and closes for a client whose own link breaks just then loses the events that it held.
The recording tap of the simulator and of `chaos` is such a proxy while it is deaf. It now resets a link whose frames it has dropped, as a kernel would.

## Want of room

Each round of garbage collection notes how many bytes had been sent. The next asks the link how many the peer's machine has yet to take: its own queue, what the kernel has not sent, and what is not acknowledged.
Events that were taken a round ago, which is 1.5 T, count as received if they must be given up. Only the others leave the mark that ends a session, and it goes when they have been taken after all.
Likewise a store that has been full no longer hurries to forget what the client has not taken.

It costs one system call a round, for a session whose persistent watches have had events. **The price:** behind a proxy that holds over 1.5 T of events, a break while there is no room loses them in silence, as in 0.2.

## Wrong guesses and paths not taken

- **"A client that leaves frames unread resets."** Java ends its output as it closes, and the reset comes only after that. No read reports it, so a test with unread frames passed for a close in order. The server now asks for the socket's pending error too. If the peer's kernel had taken everything and our end, nothing shows at all, which is why the client must have been heard lately.
- **"Unacknowledged segments show a peer that is behind."** A closed window has none, and a busy healthy stream always has some. Counting bytes settles both. Netty's `tcp_info` stops short of the unsent bytes, so it is read raw.
- **A throttled link did not make a test's listener fall behind.** The simulated link has no kernel buffer, so the server just held the events back, and kept them. The tests now give it one.
- **A replay that sends nothing records nothing,** so the compaction of a log would have taken the skipped events for never sent. Reading the fix found that (`whatHasArrivedIsNotTakenForLostIfTheClientThenKeepsMoving`).
- **A read of its own for the note** cost every such reconnect a trip, which `CatchUpMemoryTest` counts. Only Go, whose watches can fire before its list has had its turn, still makes it.
- **To wait for the note at the next server** would close the race, but would delay every reconnect after a crash, when no note comes. It was not built.

**The tests.** `PlannedMoveTest`; `EventBudgetTest`, from `aListenerThatIsBehindWithEventsThatHadNoRoomIsToldThatItHasExpired` to `norOnceItHasCaughtUp`; `EventRetentionTest.aStoreThatHasBeenFullKeepsTheEventsThatAClientHasNotTaken`; `NettyNetworkTest`.
