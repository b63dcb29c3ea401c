# A close needs the client's word

2027-01-08 · replaced by [A close passed for a receipt of events](../../bugs/watches/bug-a-close-passed-for-a-receipt.md)

The last option below was added later: see [A close needs a prompt return](a-close-needs-a-prompt-return.md).

**The problem.** A drain takes [a close in order](events-that-have-arrived.md) to show that every event has arrived. A proxy can drop frames and then close so, and [a recorder that did](../../experiments/fault-check-of-the-fourth-round.md) cost two clients 49 events. Version 0.3 would have repeated them.

## What a client can show

The note of a close now has the zxid of the connection's last reply. It counts only for a client that comes back with that zxid or a later one. Any other has not read to the end, whatever its socket said, and gets all its events again.
That costs a direct client nothing.

**If only events and the answers to pings were dropped, there is no proof.** Neither moves a stock client's zxid, a persistent watch is listed whether or not it has fired, and pings go by a timer.
So take a direct client that has read the last event and closes, and one whose proxy drops that event and closes both sides. The old server and the new get the same bytes from both, at the same times. They must repeat the event to both, or to neither.

## Options

We built only the first.

| Option | Verdict |
|---|---|
| **Check the note against the client's zxid.** | Chosen. It is exact wherever a reply was among the dropped frames. |
| Never trust a close, as in 0.3. | Twenty direct listeners got 17,186 repeats in one rolling restart. To go back, drop the call of `noteArrived` in `Session`. |
| End with a frame that no client can parse, and trust only a close that answers it. | A proxy that drops it would not close. But [we send nothing that was not asked for](../clients/answers-in-the-order-of-asking.md), and a proxy's own link may still break just then. |
| Send no event for 2T/3 before the close. A client that still pings has heard something later. | Every planned move would hold up events, and with them replies, for 20 s at the usual timeout. |
| Trust a close only if the client is back sooner than silence would have sent it. | It catches a link that went dead, but not a proxy that closes both sides. And a client that has to wait for a server gets its repeats. |

What is left is [a stated limit](../../../docs/develop/guarantees.md#persistent-and-recursive-watches).

**The test.** `PlannedMoveTest.aClientThatLacksItsLastReplyGetsWhatItsProxyDropped`.
