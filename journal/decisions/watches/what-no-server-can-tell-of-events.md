# What no server can tell of events

2027-01-09 · current

**The problem.** Some faults of events stay open. For each, here are two runs in which the servers get the same bytes at the same times, and must do opposite things.
To refute a row, find a frame that a server can send, and to which the two clients answer differently. Another model tried, by reading, and refuted none.

We looked for one in the sources of Java, C, Go and Node.js. None sends anything in answer to an event or a pong. A reply that was not asked for makes Java and C hang up.
Go takes its zxid, and logs a complaint. That would confirm events only as a reply does, and so never those that were on their way at a break.

| Open fault | One run | The other | What we do, and the other choice |
|---|---|---|---|
| A persistent watch gets events again. | The event arrives, and the link breaks. | The link breaks first. | Repeat. The other is to lose it. |
| Go gets an event again after two breaks in mid-list. | It has had the event, and the rest of an old list names the watch. | It has lost the event, and its new list names the watch. Both lists have one zxid. | The same. A new zxid in the answer to a piece would tell them apart, and hide the later pieces' events at the next break. |
| A spent watch fires again, or the first reply waits for pings. | Go has had its last event, and so sends a request and no list. | It has lost that event, and its list is stuck behind that request. | Wait, and after T repeat. The others are to repeat at once, or to let the reply pass the event. |
| A list that is cut short gets its events late. | A stock client has had an event, and lists its other watch. | Another has lost it, and lists that watch in a later piece. | Believe the short piece. The other is to hold up every such stock client for its pings, [which was a bug too](../../bugs/watches/bug-events-waited-for-a-ping.md). |
| A piece of Go's list is answered out of turn. | A read is ahead of the first piece, and the second names a watch whose change the read shows. | That watch is spent. | Answer the piece first, since Go sends the second only then. The others are to repeat, or to let the reply pass. |
| A pong passes a slow reply. | The client hangs up after 2T/3 of silence. | It matches replies by order, and would wait. | Answer at the last moment. The other costs every stock client its connection at each slow call. |
| A listener is made to reconnect, or expires though it has caught up. | It has read every event, and its room is used up. | A proxy holds all but the first few, which it reads slowly, and it pings just the same. | Make it reconnect, or mark the gap if it is too far behind for that. The others are a log without a bound, or a silent loss. |
| An import expires a listener for a sibling. | The sibling came and went in ZooKeeper. | The watched node did, and its events were lost. The snapshots are the same. | Expire. The other is a silent loss. ZooKeeper's logs could tell, but only as far back as they reach, and we did not build that. |

**Why pings confirm nothing.** Java leaves after 2T/3 without a whole frame, so one that still pings after a time t has read t/(2T/3) frames. It is sent twice as many pongs. So an event at a connection's age a would be confirmed at 2a, and a busy stream never.
It also takes the guess that the client is Java, and no guess may drop an event. Its source gives nothing more: only the reply to a call moves its zxid.

**A choice, and no proof: the room for abandoned watches.** [A restarted cache](../../bugs/watches/bug-a-restarted-cache-was-refused-its-watches.md) and [a stranger who fills the store](../../bugs/capacity/bug-abandoned-watches-filled-the-store.md) also send the same requests.
Both could be served by dropping the subscriptions of sessions that have no connection. But one of those may be on its way to another server, and would lose events or its session. A refusal ranks below both, so we did not build that.
A bound by the store's real room would help, and needs a store that tells how full it is.

## The attempts

Each ran against the tests of its area, and each moved the fault to a commoner case.

| Attempt | What it mends | What it breaks |
|---|---|---|
| [Wait after every short piece](waiting-after-every-short-piece.patch) while an unnamed watch has a change | All three marked tests of lists that are cut short | 18 other cases of 133. Stock Java, Go and Node.js wait for their pings, or get an event again, after a plain reconnect. |
| [Fire Go's watches in doubt at once](presuming-at-once-for-go.patch), as [for Node.js](../../bugs/clients/bug-node-waited-for-its-first-reply.md) | By design, Go's wait, and the list behind two pings | 13 cases of 130. Stock Go shows its event twice after a plain reconnect. That breaks a promise every time, where the wait breaks one only if a goroutine stalls for 2T/3 while another pings. |
| [Twice the room for abandoned watches](more-room-for-abandoned-watches.patch) | The cache that crashes three times | Both cases of `watchesCountForAsLongAsTheStoreHasThem`: a stranger leaves more in the store than the bound. A few more crashes would be refused again. |
