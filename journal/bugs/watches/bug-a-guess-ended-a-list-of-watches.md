# A guess ended a list of watches

2027-01-09 · current

**How it showed.** A model, testing the stock clients, had each of these read a change before its event: Go with 32 MB of writes ahead of its list, Node.js with over T of requests ahead of it, and Go with xids past 2^30 and a stall.
A client that cut its list short of 128 kB got its events out of order.

**The cause.** [`ListEnd`](../../decisions/watches/where-a-list-of-watches-ends.md) took two pings, a timeout of requests, high xids or a short piece to show that the other watches were spent. But Go's pings overtake the calls that wait for its socket.
We knew of the other cases, and [had chosen](../../decisions/watches/what-a-list-of-watches-cannot-show.md) a rare wrong order over a commoner repeat. That was the wrong way round.

**The fix.**

- **When only time says that no list will come, the watches are presumed held.** They fire ahead of the reply. A list or idle pings can still rule them out later.
- **A ping counts only if it shows an idle client** (`IdlePings`). One that has overtaken calls comes behind a full socket, so over 8 kB arrive between its due time and it. Pings that Node.js had queued come close together.
- **A client that lists first may cut its list anywhere.** If a watch that it has not named has a change waiting, its next frame decides. That would delay every Java listener that has spent a watch, so all clients now leave tallies, and a watch that the tally shows as fired is not waited for.

**Failed attempts and other options.**

- To wait after every short piece, with no tally, held up the plainest listener until its ping (`aClientThatOnlyListensGetsItsEventsAtOnce`).
- The wait for C 3.4 ended after its lease, which let a reply leave but no event. So it lost its connection. It now ends T/3 and 250 ms after the reconnect.
- Our first version counted Go's pings while its last piece was unanswered, as in an outage of the store. A model that was making the simulator stricter found the reply that then passed its event.
- To count pings only with no call between them would repeat events to every busy Go client that holds no watch. To presume at once would end all waiting, but Go shows a spent watch's event on its session's channel. Neither was built.

**The cost.** A client that holds no watch, and is answered by time, gets the events of its watches in doubt again. Node.js and C drop them. Every session with a spent watch now commits a tally when it falls idle, at most each T/3, and when its connection ends.

## What is left

- A client with Go's handshake that cuts its list short still gets the later pieces' events late. So does one that lists first, if such an event was sent and lost. Until its next piece, each sends just what a stock client does that has had the event.
  To wait would cost every such stock client up to 2T/3, and to presume would repeat its event.
- The first reply to Go or Node.js with no watch still waits for its pings, if a watch is in doubt. A shorter wait must repeat that event, or let the reply pass it.
- A presumed watch's event is withheld if its ACL needs a login that is still behind the requests. It comes with the list, and is lost if the connection breaks between a reply and that list.

**The tests.** `UnprovenListEndTest`, from `pingsThatOvertakeGosWritesDoNotShowThatNoListIsBehindThem` on.
