# A call of Node.js never ended

2027-01-10 · current

**How it showed.** It came from [the fix for Go's repeated events](../watches/bug-go-went-unmarked.md), and was never released. A session whose first call may have been lost was taken for Go. If it was Node.js, and its list of watches ended within one path of 128 kB, that list was answered ahead of a request. Node.js then drops its oldest call without failing it, and hangs up.

**The wrong guess.** That entry says that the two send the same bytes, so that a server must wrong one of them. That holds for one connection, but not for two. Go takes its watches from a map, in a new order each time. Node.js lists them in the order in which they were set.

**The fix.** A server that would have to guess hangs up instead, which both libraries report to every waiting call. It first stores a hash of the piece, with the piece's zxid and the connection's epoch. It has sent no event, so the client comes back with the same watches.

- If the very next connection gets another piece for that zxid, the client is Go. It is answered out of turn, and marked for the rest of its session.
- If it gets the same piece, the unnamed watches are presumed held and all is answered in turn. Node.js hides the spare events.
- After any connection in between, it hangs up again, since an event there may have changed the list of Node.js.
- Two overlapping lists on one connection are not compared, and their watches are presumed held. Node.js sends two if it had queued one for a connection that failed.

**The result.** Stock clients ran against `signalbox dev` through a proxy that lost their first call, and later cut them off so that a request came ahead of their list. Each ran six times.

| Client | Calls that never ended | Repeated events | Cost |
|---|---|---|---|
| Node.js 1.1.3 with 3,276 watches and a spent one | 0 | 0 | One call failed with `CONNECTION_LOSS`, and its retry was answered 0.2 to 0.8 s after the cut. |
| Go with 8,000 watches, of which five were spent | 0 | 0 | One call failed, and its retry was answered 0.14 to 0.24 s after the cut. A second cut cost no call. |

The simulator's seeds 1 to 120 pass. They seldom have such a session, so we also ran seeds 1 to 50 on a build that doubts every Go session. It hung up 56 times, and all 48 comparisons that followed found Go. No promise was broken.

| Option | Verdict |
|---|---|
| Undo the earlier fix. | No call hangs, but every such Go client with over 128 kB of watches gets spent events again. |
| **Hang up, and compare two lists.** | Chosen. Such a session reconnects once more, and no other session is touched. |
| Refuse the calls ahead of the piece, in their turn. | Go has no name for that error, and a call may have been executed already. |
| Send spare answers to pings, so that only Go's ticker still pings. | Go waits for T/3, and a stalled link makes Node.js ping too. |
| Take an unnamed watch that has not fired as proof of a further piece. | After a crash the tally is stale, and a lost reply or a failed read leaves such a subscription too. |
| Probe with a reply that belongs to no call. | Node.js drops whichever call is in flight. |

**What is left.** Go can draw the same order twice, or send an old list beside a new one. It then gets a spent watch's event again, as under 0.5. Sessions that were imported have no mark, and are treated as before.

**The tests.** `UnprovenListEndTest.norIfItsFirstCallWasLost` and the next two, and `WatchListTest.soDoesGoWhoseFirstConnectionEndedBeforeAnyReply`. The first and the last sent the same bytes and demanded different answers on one connection. Both now expect the hang-up, and then demand what they did before.
The simulator's Go now reverses its list when it makes two with one zxid.
