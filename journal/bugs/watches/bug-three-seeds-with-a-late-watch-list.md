# Three seeds with a late watch list

2027-01-10 · current

A model met these while it changed [how a session that is behind is served](../../decisions/requests/a-session-that-is-behind.md). That change gave each seed another timing, and touches no code that resumes watches.
Each has since been fixed: [the late login](bug-a-login-brought-a-persistent-watch-old-events.md), [seed 17](bug-a-stalled-second-piece-repeated-an-event.md) and [seed 1058](bug-a-late-list-woke-a-spent-watch.md).
Any later change of timing makes these seeds other runs, so the frames are here. All three replay on 96461daa with 4c3407f6 and 414229ff picked onto it.

| Run | The checker's complaint | What happened |
|---|---|---|
| Seed 50 | `ordered`: event 'CHILDREN_CHANGED /run-vault at zxid 1016306009856031' came after a reply at zxid 1016306009865563 | Go sent two requests and then its list. An ACL withheld the change from a persistent watch, and both requests were answered past it. A new login came while the list was still waiting, and the list then brought the event. |
| Seed 17, with two lost disks | `resumable`: event 'DATA_CHANGED /run/hot/1 at zxid 410953758074208256' is a repeat | Go's first piece was answered at 30.12 s, and it stalled before its second. Its requests waited for a timeout of 1.8 s, the spent watch was presumed held, and it fired again at 31.98 s. The connection ended before the second piece was sent. |
| Seed 1058 | `event-first`, `ordered`, `fresh`, `durable` | Node.js sent its list after over 2.6 s of other requests. It named a child watch whose `DELETED` had been sent meanwhile. That event came again, and then a second `DELETED` with the list's own version for a zxid. One of 301 new seeds failed. |

The first two look like exceptions that [the guarantees](../../../docs/develop/guarantees.md#ordered) name: a late login, and a reply that cannot wait for the list.
[A patch](bug-three-seeds-with-a-late-watch-list.patch) has the checker excuse just those, with a test for each. It makes the checker less strict, so it was taken out again. Both turned out to be bugs that could be fixed.

Another model met the late login twice more, while it had [slow owners withdraw](../../decisions/requests/a-slow-owner-withdraws.md). Both broke `ordered` for a Go client.

| Run | The checker's complaint | What happened |
|---|---|---|
| Seed 85, with one more kind of fault to draw from. It has one server. | event 'CHILDREN_CHANGED /run-vault at zxid 410953826779267072' came after a reply at 410953835374706687 | As in seed 50. The second piece of the list was sent at 31.50 s, two earlier requests were answered at 31.58, the login came at 31.61, and nine withheld events from 31.64. |
| Seed 4100235 | event 'CHILDREN_CHANGED /run-vault at zxid 146048811008' came after a reply at zxid 154626162687 | The client had been answered until 23.53 s, logged in at 24.21, and got the withheld event at 24.58. |

With the fixes, 500 new seeds passed: 300 plain ones, 60 with pile-ups, 80 with slow owners, and 60 with Netty's clients and readers.
