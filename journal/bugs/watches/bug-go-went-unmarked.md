# Go got a spent watch's event again if its first connection had had no reply

2027-01-10 · replaced in part by [A call of Node.js never ended](../clients/bug-a-call-of-node-never-ended.md)

**How it showed.** [Two](../../experiments/breaking-the-one-sync.md) [seeds](../../experiments/testing-the-servers-of-0.6.md#a-spent-watch-of-go-fired-again) of the simulator repeated an event to Go. It needs no fault: a session that has only pinged when its server is drained is such a one.

**The cause.** A full piece of a list is answered ahead of a request only for a client that [is not Node.js](../clients/bug-node-was-answered-out-of-turn.md). A session's first call shows that, since Node.js numbers it zero. But only the session's first connection looked.

**The fix.** Every connection looks whose client has never had a reply. Zero still proves Node.js, which was left unmarked too. Any other number is Go, or else Node.js that lost calls with the earlier connection. That gets a mark of its own, which older servers ignore.
Such a session is answered out of turn once for each zxid that it has seen. So if the guess is wrong, Node.js hangs up once, and is answered in turn when it comes back.

**The result.** The stock Go client lost its first connection, set 8,000 watches, had five events, and sent a request ahead of its next list. In six such sessions 0.5 repeated all 30 events. Now none is repeated.

| Option | Verdict |
|---|---|
| Leave such a session unmarked, as before. | It wrongs every such Go client with over 128 kB of watches. |
| **Take it for Go.** | Chosen. It wrongs Node.js only if its first call was lost on the way, and its list also ends within one path of 128 kB. That is one in 3,000 of the lists that are so long. |
| Take only the number one for Go. | Node.js that has lost one call is the likeliest of its kind, and Go that has lost any would stay unmarked. |
| Tell them by their pings. | Go's come on a ticker, but a stalled link bunches those of Node.js with its calls. |
| End the session, which owns nothing yet. | Node.js does not open another by itself. |

**What is left.** Go that has lost k calls sends the same bytes as Node.js that has lost k + 1, so a server must wrong one of them. Node.js then loses one call (`UnprovenListEndTest.norIfItsFirstCallWasLost`, which was expected to fail).
Go with this mark may still get a repeat if a second connection breaks in the middle of its list. Sessions that were imported have no mark, as before.

**The tests.** `WatchListTest.soDoesGoWhoseFirstConnectionEndedBeforeAnyReply` and `UnprovenListEndTest.norIfItsFirstConnectionEndedBeforeItsFirstCall`.
