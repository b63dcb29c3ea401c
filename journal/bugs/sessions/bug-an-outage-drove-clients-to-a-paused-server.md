# An outage drove Node.js and Go to a paused server

2027-01-09 · current

**Who found it.** A model testing the stock clients. It came from [the rule for hanging up](bug-a-server-kept-clients-that-it-could-not-keep-alive.md), and was never released.

**How it showed.** One server of three was paused, and the store stalled for 8 s. All Node.js and Go clients of the other two lost their locks.

**Cause.** A server without the store sent its clients on unless every other said that it was out too. They went round until they reached the paused one, whose kernel took their links, and waited there.

**The fix.** A server that takes the question's link and says nothing is hung, where one behind a cut takes none. Beside a hung one, and while none says that it has the store, nobody is sent on.

**Cost.** Behind a proxy between servers, a cut looks like a hung server. So does a cut beside one. Clients then leave only when most servers have been silent for seconds, as in 0.4.

**Also.** The simulator found that Node.js was never served if each of its pings came 0.7 s late while a reply waited for two of them. After a ping, such a client now gets an eighth of its timeout more for the next.

**Tests.** `HangUpTest.norDoesOneBesideAPausedServer` and `StalledListTest.evenIfItsPingsAreLate`.
