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
| A spent watch fires again, or the first reply waits for pings. | Go or Node.js has had its last event, and so sends a request and no list. | It has lost that event, and its list is stuck behind that request. | Wait, and after T repeat. The others are to repeat at once, or to let the reply pass the event. |
| A list that is cut short gets its events late. | A stock client has had an event, and lists its other watch. | Another has lost it, and lists that watch in a later piece. | Believe the short piece. The other is to hold up every such stock client for its pings, [which was a bug too](bug-events-waited-for-a-ping.md). |
| A piece of Go's list is answered out of turn. | A read is ahead of the first piece, and the second names a watch whose change the read shows. | That watch is spent. | Answer the piece first, since Go sends the second only then. The others are to repeat, or to let the reply pass. |
| A pong passes a slow reply. | The client hangs up after 2T/3 of silence. | It matches replies by order, and would wait. | Answer at the last moment. The other costs every stock client its connection at each slow call. |

**A fix left to try** is that model's. Java leaves after 2T/3 without a whole frame, so one that still pings after a time t has read t/(2T/3) frames. That would confirm old events with no reply and no reconnect. It proves only half of the pongs, so it would spare a quiet listener some repeats, and do nothing for a busy one.

**A choice, and no proof: the room for abandoned watches.** [A restarted cache](bug-a-restarted-cache-was-refused-its-watches.md) and [a stranger who fills the store](bug-abandoned-watches-filled-the-store.md) also send the same requests.
Both could be served by dropping the subscriptions of sessions that have no connection. But one of those may be on its way to another server, and would lose events or its session. A refusal ranks below both, so we did not build that.
A bound by the store's real room would help, and needs a store that tells how full it is.
