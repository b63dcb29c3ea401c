# A stopping leader found nobody good enough to succeed it

2027-01-09 · current

**Found by** CI. `RollingRestartTest` had passed three full runs, and failed the fourth.

**How it showed.** After SIGTERM, the store's leader waited for 3 s, logged "Stopping without a successor", and left the others to an election. On five shared cores that happened in two runs of eight.

**The wrong guess.** CI had kept only the line of the assertion, which serves store nodes and servers alike. The failure came 20 s into the test, just when the first server drains on our machine, and drains had just been rewritten. So those were read first, in vain. Running the test in a loop showed the store's message on the third try.

**Cause.** A leader hands over only to a voter without a flaw, and flaws are measured against the best voter, the leader included. A busy leader's own waits are [taken off its round trips](../../measurements/failures-at-the-peak.md), so it reported 1 µs. The followers, on the same busy cores, reported 14 and 17 ms. Both had "slow links", and neither was asked.
A node also gave up at once if, in that instant, every other voter's data were behind.

**Fix.** A leader that is stopping asks any voter that could be elected, the flawless first. The election that it spares would choose no better. It gives up early only if no such voter is heard.

**Cost.** None. A leader that is only slow or behind still waits for a better one.

**Tests.** `HandoverTest.aLeaderThatStopsHandsOverThoughEveryOtherVoterWouldLeadWorse` and `andThoughTheDataOfEveryOtherAreBehind`. `RollingRestartTest` is unchanged.
