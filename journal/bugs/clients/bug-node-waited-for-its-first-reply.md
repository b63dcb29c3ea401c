# Node.js waited a timeout for its first reply

2027-01-09 · current

**Who found it.** A model testing the stock clients. The simulator then showed a client that was never served, since each of its connections ended sooner.

**How it showed.** Node.js had an event, and its connection broke. With no watch left, or over 120 kB of them, its next request took 10.8 to 17.8 s at T = 12 s.

**The cause.** [No server can tell](../../decisions/watches/what-no-server-can-tell-of-events.md) whether that event arrived, so the reply waited for two pings. The answer to the first put off the second.

**The fix.** The server need not tell. This library drops an event for which it has no watcher, and adds a watcher only with the reply, so to send the event again is right in both runs.
Only Node.js begins a session with the short handshake and xid 0, which a mark in the store now records. A reply to such a session that is held up fires the watches in doubt at once. A wrong guess costs a repeat, and never the order.
An event that an ACL hides still waits, since a login may be behind the request. That wait is shorter too: the first ping is answered after T/6.

**A failed attempt.** That earlier pong alone took the wait to 5T/6, and the simulator's client still starved.

**Results.** The stock client's three cases took under 0.1 s. One that set the same watch again at each of five connections had one callback for each change. Go still waits, since it would show the repeat.

**Another find of the simulator.** A Go session with no mark, as when its first connection ends too soon, was not answered out of turn, and so got spent watches' events. A persistent watch now shows that a client is not Node.js.

**And one of its checker.** A presumed watch fired, a read of its missing node dropped the subscription, and the late list got the event again. That subscription now stays until a list has named it, or a round finds it unused (`LateListRepeatTest`).

**The cost.** One more commit at the start of each Node.js session. The repeat shows on the wire, and the checker allows it for this client alone, once it has asked ahead of its list.

**The tests.** `UnprovenListEndTest.nodeIsAnsweredAtOnceBehindAnEventThatIsInDoubt` and the two after it; `StalledListTest.evenIfItsPingsAreLate`.
