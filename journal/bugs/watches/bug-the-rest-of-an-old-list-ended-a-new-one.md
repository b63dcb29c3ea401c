# The rest of an old list ended a new one

2027-01-08 · current

**The problem.** A model that had written none of this round's fixes tried them with the stock clients, behind a proxy that stalls and cuts. The proxy checked each frame against a writer's record.
In the first run, all five Go clients whose lists took several pieces got events out of order, or replies ahead of their events.

Go sends a list from a goroutine, which queues the next piece when the last is answered. If the connection breaks just then, that piece stays in the queue, and the goroutine goes on over the next connection. There a second goroutine sends a new list, cut elsewhere.
The old list's last piece is short, and [a short piece ended the list](../../decisions/watches/where-a-list-of-watches-ends.md). Our table of what the clients send described one connection, and our imitation of Go forgets its pieces with its link, so no seed could show this.

## Options

We built only the last.

| Option | Verdict |
|---|---|
| Treat Go like Java: a short piece ends nothing while the unnamed watches could fill one. | Too little. With three pieces or more the two lists take turns, and less than a piece is unnamed when the old one ends. |
| No short piece ends the list of a session that has over 120 kB of watches. | Each large cache with one spent watch in doubt would wait for its pings at every reconnect. |
| Tell an old piece by its zxid alone. | A piece's reply does not move the client's zxid on, so both lists usually have the same. |
| **Doubt a short piece only on evidence of a second list.** | Chosen. |

A piece whose zxid is from the previous connection's time is of a new list. Any other may be old, and `ListEnd` takes it so if one of three things holds:

- Its zxid is older than the handshake's.
- The unnamed watches could fill a piece, which is the one that went over the earlier link.
- Two pieces have named one watch, which those of one list never do.

Such a piece ends nothing. The list is then over when every watch is named or ruled out, or at the third ping. Each full piece that waits is now answered ahead, where only one could be, since each list waits for its own answer.

## What we tried

One store node and two servers as processes, with T = 12 s and about 25 writes a second. The clients were Go (samuel), C 3.8, Java 3.9.6, Curator 5.9, kazoo 2.8 and Node.js 1.1.3, with 1 to 1,500 watches in up to five pieces.
Some had a login, a chroot and non-ASCII paths, and two had a recursive watch. The proxy stalled for up to 5 s before one of the first eight frames, and cut after the handshake, after a piece's reply, or at random. Each row is one run.

| Run | Connections | Clients with an event or a reply out of order |
|---|---|---|
| Stalls and cuts, before the fix | 320 | 5 of 24, all Go |
| The same with the fix, Go and Node.js | 167 | 0 of 13 |
| Paths twice as long and more cuts after pieces, Go and Java | 470 | 0 of 19 |
| Stalls and cuts, with syncs of 150 ms | 277 | 0 of 24 |
| Two drains, a rebalance and two kills | 123 | 0 of 24 |
| A rolling upgrade from 0.3, its confirmation, a drain and a kill | 106 | 0 of 24 |

No session was lost. Java, whose short piece comes first, was in order in all five runs that had it. A client that only listened had no event again after a drain or the rebalance, and 61 to 306 after a kill or a drain of 0.3.

| Also, with syncs of 150 ms unless it is about room | Result |
|---|---|
| Six hand-written clients that match by order and ping among slow writes and lists, with xids from 1, across 2^30 and across 2^31 | 2,242 replies, none out of turn |
| A resumption that is answered early and then closes, dies, or writes and moves on | Its ephemeral was gone at the close, and T + 2.6 s after the death. No old write undid a newer one, in 4 tries |
| C with an ephemeral and T = 6 s, killed or paused 4 s after it sent 4,000 small calls | The node went after T + 2.5 s. Paused with replies of 20 kB, after T + 6.7 s |
| The same alive, with 1,000 calls of 20 kB | It kept its connection for the 130 s until we stopped the cluster, and had 566 replies |
| kazoo 2.8 and a full store | `SystemZookeeperError`, the same connection throughout, and writes again after deletes |

## What is left

- Two lists, with a spent watch in doubt that has a change waiting, make Go wait for T. Before, it got a wrong answer at once.
- An old piece may name a watch that has fired since, which then gets its event again. We saw that once. The client had no watcher for it by then. To go by the handshake's zxid instead would lose the events of a client whose piece is rightly late. A piece that is surely old [is now passed over](../../decisions/watches/what-a-list-of-watches-cannot-show.md).
- In principle the new list's first piece can cover nearly all of the old one's and nothing else. The old list's end then still passes for the last.
- The wait of [a client with no list](../../decisions/watches/where-a-list-of-watches-ends.md#the-price) is no rarity for one that keeps setting a single watch on a busy node: Go waited 8 s and Node.js 12 s in most runs. So did Go whose last piece had over 120 kB, and Node.js with 120 to 256 kB.
  We found no shorter wait that is safe. After a stall, Go's first ping may be ahead of any number of requests, and those ahead of its list.
- After two reconnects within one slow commit, the second is often answered early and then hung up on, since the first has moved the session. That cost a connection each time, and no session.

**A wrong guess.** One Node.js client seemed to have lost an event. It was in that wait of T when the run ended.

**The tests.** `InterruptedWatchListTest`. Six of its eight cases fail without the fix, and the other two show that it adds no wait.

## A tally that came too late

Seed 2500410, with pile-ups, later showed a race. A Go client's only piece was doubted because its spent watches could fill another. The tally that ruled those out came a moment afterwards, and the client still waited 20 s for its third ping.
The piece is now judged again when a tally comes, just as if that had come first (`aTallyThatComesAfterAShortListShowsThatItWasWhole`).
