# A close needs a prompt return

2027-01-08 · replaced by [A close passed for a receipt of events](../../bugs/watches/bug-a-close-passed-for-a-receipt.md)

**The problem.** A drain takes a close in order to show that all events have arrived. [The client's zxid](a-close-needs-the-clients-word.md) exposes a proxy only if that dropped a reply too. We had thought the rest far-fetched.
But socat closes half a second after its server has, and so does HAProxy after `timeout client-fin`, whatever has become of the client. Behind a stalled link, every listener lost events that 0.3 would have repeated.

## What a stock client shows

- One that saw the close dials again at once. Java pauses for up to a second, and another when it has been through its addresses.
- One that saw nothing stays until it has heard nothing for 2T/3. If its link died both ways, that is no sooner than 2T/3 after the last frame that reached us and was answered.
- So a frame that comes over 2T/3 after the last event shows that the client has read something since.

## Options

We built only the last two.

| Option | Verdict |
|---|---|
| End with a frame that no client can parse, and with no half-close. Trust only the close that answers it. | The only real proof. But [we send nothing unasked](../clients/answers-in-the-order-of-asking.md), and cannot know what other clients would do. |
| Close each connection just after a ping. | A drain would take T/3 longer, and a ping says nothing of the way back. |
| Go by how soon the close follows ours. | It catches those two proxies, but none that closes both sides at once. |
| The old server withdraws its note if no fence follows. | It is about to exit. |
| The note says by when the client must be back, and a later attach erases it. | Our first version. Every attach then read the session's log, whose outage does not stop the store clock. So clients that kept reconnecting expired, which `ExpiryClockTest` caught. An attach could also miss a late note. |
| **The same deadline, but a prompt connection confirms the note as it restores its watches.** | Chosen. Whatever goes wrong, events are repeated. |

The client has 3 s, and no longer than 2T/3 from its last frame. It has any time if that frame came over 2T/3 after its last event. One that has been silent for T/2 leaves no note.
No wall clock is used: the note has a version, and the new server's own ticks bound its age from above. A confirmed note holds however often the client moves on.

## Measured

Eight stock Java listeners in each row, with T = 10 s, heard of 300 creates while their server was stopped. For a stalled link, a relay between client and proxy passed nothing on from just before that. These are the events of each client, in two runs.

| Way to the server | Before: lost, repeated | Now: lost, repeated |
|---|---|---|
| Direct, with both servers' addresses | 0, 0 | 0, 0 |
| HAProxy or socat | 0, 0 | 0, 0 |
| HAProxy with `client-fin` of 300 ms, stalled | 27 to 34, 0 | 0, 31 to 63 |
| socat, stalled | 26 to 35, 0 | 0, 31 to 63 |

**The price** is one more commit for such a move, for which nothing waits. And a direct client that has lately had events gets them again if it finds no server for 3 s, as when its only one is restarted.

## What is left

Events are lost only if both servers get what a direct client would send, when it would. That takes a proxy which drops events and then closes both sides, or a link that dies towards the client alone, which then happens to give up within those 3 s.
A link that dies between a ping and its answer counts as the latter. A client that lags by over 2T/3 behind its proxy also pings as if it had read all.

**The tests.** `PlannedMoveTest.aClientThatNeverSawTheCloseGetsWhatItsProxyHeld`, which lost the event in all five cases, and the two after it.
