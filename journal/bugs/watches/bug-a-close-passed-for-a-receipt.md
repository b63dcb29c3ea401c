# A close passed for a receipt of events

2027-01-09 · current

**How it showed.** A model, testing the stock clients, put a Java client with a recursive watch behind socat, paused it for 2 s, and sent its server SIGTERM. Of 300 events, 270 never came. After `kill -9` all did.

**The cause.** A drain took [a close in order, and a prompt return](../../decisions/watches/a-close-needs-a-prompt-return.md), to show that every event had arrived. socat closes both sides half a second after the server's end, and drops what it holds.
We had narrowed that guess twice, and each time written down what was left, in place of giving it up.

**The fix.** Only the zxid of a reply, which the client shows in its next handshake or list, confirms an event. The note of arrival is gone, with all that judged a close. One that a server of 0.4 has left is ignored.

A drain now tries to end on a reply (`Departure`). If a persistent watch has had events since the last one, the connection is served for up to half a second more, until a request comes. No event is sent behind that request's reply.

**Other options.** None was built.

| Option | Why not |
|---|---|
| Take a late ping for a receipt. | It shows that the client has read something, not what. |
| Send a frame that moves the client's zxid. | By their sources, no stock client takes the zxid of an event or of a ping's answer, but for C 3.4. Java and Node.js hang up at a reply that they did not ask for. |
| End with a frame that makes the client close. | A proxy's close looks the same. |

**The cost.** A client that only listens gets its events again at a drain, as in 0.3: back to its last reply, for up to four minutes. A client that has read the last event, and one whose proxy dropped it, send the same bytes, so both get it or neither.

**The tests.** `PlannedMoveTest.neitherACloseNorPingsNorAPromptReturnConfirmAnEvent` and `aDrainEndsWithAReplyIfItCanAndSoRepeatsNothing`.
