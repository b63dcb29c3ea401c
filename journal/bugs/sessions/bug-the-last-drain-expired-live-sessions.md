# The last server's drain expired live sessions

2027-01-06 · current

**How it showed.** A tester of the operator's tools stopped a lone server before a backup, as a planned move requires. Of 1,100 live sessions with a timeout of 4 s, up to 106 expired with their locks. After kill -9 none did.

**Cause.** A draining server stops listening and spreads its hang-ups over 5 s. If no other was left it went on expiring sessions, so that those whom it still served would not wait for a dead client's lock. But those whom it had sent away had nowhere to go.

**Fix.** The spreading only spares the other servers. So a draining server that sees no other member retires all its connections at once. From then on it expires nobody and does not publish its clock, so the time does not count at the next server either.
It still answers what it has taken. If another server appears, that one keeps time as ever.

**Not chosen.** Only to stop the clock would serve a dead client's lock past its deadline. Only to close at once would let one slow client hold the drain while the others' sessions expired.

**Cost.** The last server's clients lose it up to `server.drain-time` sooner.

**Tests.** `DrainTest.theLastServerExpiresNobodyWhomItHasSentAway`. `serversThatAllDrainAtOnceStillReleaseADeadClientsLock` asked a draining server for the lock at its deadline, and no server serves then any more. Its successor,
`serversThatAllDrainAtOnceServeNobodyADeadClientsLockPastItsDeadline`, has the same clients and deadline. It demands that nobody is served by the time that the lock is due, and that the next server has removed it by the deadline. A tester found that weaker, since it did not wait for the drains to end. Now it does, and their time counts.
A second tester finds it weaker still, since the next server starts in no time and the holder's link is reset. With a real silent holder the wait for its close [adds a second](../requests/bug-a-drain-lost-replies-on-a-narrow-link.md) in which nobody is served, and the lock is that much later.
