# Where a list of watches ends

2027-01-08 · replaced in part by [A guess ended a list of watches](../../bugs/watches/bug-a-guess-ended-a-list-of-watches.md)

**The problem.** After a reconnect, a change to a watch that the client has not listed yet must hold up later events and replies, and nothing on the wire marks the list's end. Three fixes in a row had guessed that by time, and each left a hole.
The last: a client like Go sent one frame, stalled for 1.6 s of a 4 s timeout, read a watched node, and then sent its list. It had the new data before the event, 4 times of 4, since the stall counted as talk.
Where the server could not wait it *presumed* that watches were held. Stock Go with 12,000 watches got 40 events of spent watches in 8 reconnects.

Much of this served our own imitation of Go, which cut its list at 100 characters and hung up at a reply out of turn. No stock client cuts so short.

## What the clients send

This is from their sources: samuel/go-zookeeper, go-zookeeper/zk, Shopify/zk, node-zookeeper-client and Rust's zookeeper-client. Java's and C's were known.

| Client | Handshake | Its list | Cut | Matches replies | Pings |
|---|---|---|---|---|---|
| Java, Rust | long | First, all pieces at once. **Java's are in reverse, the short one first** | Once the paths have 128 kB | By order | When idle |
| C | long, but short in 3.4 | First | Never | By order | Never while it waits |
| Go | short | Among its requests, after its logins. A further piece only when the last is answered | Before a frame would pass 128 kB | By xid | Every T/3 |
| Node.js | short | Behind the requests that waited for the connection, and its logins | Never | **By order** | When idle |

None sends a list if it holds no watch. Go may also send [the rest of an old list](../../bugs/watches/bug-the-rest-of-an-old-list-ended-a-new-one.md) beside a new one.

## The choice

`ListEnd` goes by that table.

- **A piece that had room for another path is the last,** unless its client lists first and the watches that are left could fill a piece. One of 120 kB or more is followed by a wait for the next, unless it has named every watch.
- **A piece of Go's is answered ahead of a request that waits for the list,** with a zxid that the client has already. Go then sends the next, and the server sees the whole list before it answers anything else. The pieces are still examined in their turn.
  Their watches fire only when the list is over, so a login between two pieces counts for both.
- **No watch is presumed to be held.**
- **That there is no list is shown by two pings,** or after a piece that Go would have cut there by three, since Go hangs up after two thirds of its timeout without a frame. One ping is not enough: after a stall, Go's ticker and its list are ready together, and its sender picks at random.
- **The tally stays, as a filter of spent watches,** and only for clients with the short handshake. Without it, each of those that holds no watch would wait for its pings whenever a spent watch's node had changed. Its counts, and every wait for it, are gone.

Two rules still use time, since two clients give no sign. Neither applies unless a watch that is in doubt has a change waiting, or its subscription is to be dropped.

- A busy Node.js client never pings. It is taken to have no list once it has gone on asking for over a whole timeout, in which a silence counts for half of one at most. Go would have pinged or hung up by then, however it stalls.
- C 3.4 has the short handshake, and never pings while it waits. By our reading it could be held up on every connection until it hung up. A client with its xids that has never pinged is answered after T/2, or T/3 and a second if that is less. Go with such xids pings before that, unless it stalls just then.

## What it gave

| On real processes, with stock clients | Before | Now |
|---|---|---|
| Reads ahead of their events, after one frame and a stall | 4 of 4 | 0 of 4 |
| Events of spent watches to Go with 12,000 watches, in 8 reconnects | 40 | 0 |
| The same with 100 watches | 0 | 0 |
| Node.js with 20, 3,900 and 5,000 watches and a read ahead of its list | In order | In order |

The checker excuses no event to Go any more. In 31 seeds, 56 pieces were answered out of turn. A serving session has no `Restoration`, and so polls nothing of this.

## The price

- A hand-written client that cuts its list short gets ZooKeeper's behaviour: each piece brings its own events, once, perhaps after later ones. Before, that mostly held in order (`aPieceThatFollowsAShortOneGetsItsEventLateButOnce`).
- Go or Node.js with no watch waits 2T/3 for a reply, where it waited T/3, if a spent watch's node has changed since its last reply and no tally rules that out. A busy Node.js waits T, where it waited T/2.
- Go waits T, until its third ping, if besides its list ends within one path of a full piece. With paths of 40 bytes that is one in 3,000 of the lists that are so long.
- Node.js with a list of 128 to 256 kB waits likewise, since it looks like a client that cuts a little late. If its list ends within one path of 128 kB, it is taken for Go, and hangs up at the answer out of turn. That takes a request ahead of its list and such a spent watch, and can repeat for as long as both hold.

## Wrong guesses and paths not taken

- **"Only Go gives a piece an ordinary xid."** That was the plan, and it would have broken Node.js. That sets -8 as Java does, but its queue then numbers every frame but pings and logins, and it destroys its socket at a reply out of turn.
  So a piece goes ahead only if it ends just where Go would cut it: the longest path that is still unnamed would not have fitted (`nodeGetsItsRepliesInOrderHoweverLongItsList`).
- **"A short piece is the last."** Java puts each piece at the head of its queue, so what is left over comes first. We had taken Java's habits for known, and our new imitation shared the mistake. `UpgradeTest` found it with the official client, as an event out of order (`javaSendsItsShortPieceAheadOfTheFullOnes`).
- **"Go's frame never passes 128 kB."** Seven of the first 39 seeds broke *resumable*. The imitation counted 28 bytes for a frame's head, which has 36 with persistent watches. Shopify's fork counts just so, and the server now allows for it.
- **"To shrink a piece on both sides changes nothing else."** At 160 bytes a good part of all lists end where a piece is full. With pile-ups and timeouts of up to 20 s, about one seed in 40 then broke a deadline, with a Go client that waited for its third ping.
  The server cannot end that wait sooner without a guess by time, which a stalled link would make wrong far more often than such a list comes. So the checker stays as strict, a shrunken list gets an empty last piece where it would end so,
  and the wait has a test of its own (`goWhoseListEndsJustWhereAPieceIsFullIsAnsweredAtItsThirdPing`).
- **One ping and a short wait** would keep T/3, but is one more guess by time.
- **A tally of two zxids,** between which the client holds no watch, would be a third of the code. But after a crash one watch stays in doubt until a connection lasts for two pings, and meanwhile no spent subscription could go (`spentWatchesGoEvenIfGoNeverStaysUntilItsFirstPingAfterACrash`). Neither of these two was built.

**The tests.** `LateWatchListTest.noStallsAmongItsFirstFramesShowThatItHasNoList`, `WatchListTest` and `DoubtfulWatchListTest`. The simulator shrinks a piece to 160 bytes on both sides, and its Go stalls before one list in eight.
