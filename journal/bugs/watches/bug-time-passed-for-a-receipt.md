# Time passed for a receipt of events

2027-01-09 · replaced in part by [A listener of a fast stream expired at its next reconnect](bug-a-fast-listener-expired.md)

**Who found it.** A model reading the guides, and another reading the changed tests. A third, testing Curator, found that one SIGTERM expired a listener that had read everything.

**How it showed.** A persistent watch lost events in silence if a proxy held them for over four minutes, or if its client read none for five and reconnected in between. A listener whose events had no room expired at its next reconnect.

**The cause.** `Retention` took four minutes, or 16 MB of later events, to show that an event had arrived. `LogCompaction` took it so once it had been sent.

**What a listener's frames can prove.** We read the sources of Java, C and Go.

| Frame | What it shows |
|---|---|
| A ping | That the client has read one frame in the last 2T/3. Each ping draws one more every T/3, so it may be any way behind. |
| The zxid of a handshake | That it has had the reply with that zxid, and all before it. Neither an event nor the answer to a ping moves it. |
| The same, after a list of watches | Java and Go take the zxid of that answer like any other. C does not, but has no persistent watches. |

So there is one way to get a receipt from a client that never asks: a reconnect. [We had turned that down](bug-event-lost-on-a-slow-link.md), for its repeats and because Curator gives up leaderships. Both now rank below a lost event and a lost session.

**The fix.**

- No event goes without a mark. Those that no reply has followed are folded after two minutes, and stay for as long as there is room.
- The answer to a list has a new zxid if a persistent watch has had a change since the old one. So each event is repeated at one reconnect, and not at every one.
- That zxid would hide the event of a later piece. If an unnamed watch has had a change, the answer waits for the client's next frame. Events do not wait with it.
- When there is no room, or after 16 MB of events, the client is sent on as by a drain. Its events are shed only if its socket is a whole round behind, or [they come too fast](bug-a-replay-never-caught-up.md).
- A compaction keeps 64 kB of compressed events, sent or not, and marks the rest.

The *newest* events, the bursts, the reckoning with a slowest link and two marks in the store are gone.

**Failed attempts.**

- To fold early whatever the socket still held mended only the case without a proxy, and shed events that had had room ([the patch](keeping-unread-events-across-a-move.patch)).
- A listener that was sent on still finished its fold, and gave its room back at once. Ten of them took 3.9 MB and then 1.7 MB, where the test allows 1.5 MB. The fold is now called off, and the charge stays for 2 T.
- A trim first depended on the log's own mark, which put a session's writes in conflict with its log. It takes a turn now.
- Its events still stay for one round of its next connection. We tried to win that round back by [sending it on as soon as they are weighed](sending-a-listener-on-early.patch). The peak for three listeners was still 2.2 MB, and we did not find out why. To shed them sooner after the reconnect would risk its session.

**The cost.**

- A listener that is sent on overshoots its room by one more round: about 740 kB for a room of 256 kB, where one that is shed took 540 kB.
- A listener that never asks gets everything since its last connection again, which may be days.
- A healthy one is hung up on when its events have no room. Seven Java listeners on a heap of 700 MB heard 14,000 creates with random names of 1 kB. Each reconnected once, got each event twice, and kept its session.
- Each such listener of a shared watch now has its events read from the store once more, and keeps a copy. A lone event takes about 170 bytes. We did not measure that for a large herd.
- A client that ignores the zxid of the list's answer expires at a later reconnect, unless it makes a request.

**The tests.** `EventRetentionTest.soTheyDoIfAProxyHoldsThem` and `allAreKeptForAClientThatReadsNothing`; `EventBudgetTest.aListenerThatKeepsUpIsSentOnAndLosesNeitherAnEventNorItsSession` and the two after it; `PersistentWatchTest.anIdleClientIsToldAgainWhatItHadAtJustOneReconnect` and the two after it.
Three tests that demanded that old events be forgotten are gone: they and the first one are the same run to a server.
In `EventBudgetTest`, a listener whose events were shed now expires though it has read them since, and copies go only after a reply. Both had rested on time. `ShortConnectionsTest` no longer awaits the list's answer, which would make its connections last until a ping.
