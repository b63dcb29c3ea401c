# A leader that lost large packets kept the lead

2027-01-05 · current

**How it showed.** The leader's link dropped packets of over 1,400 bytes, as with a wrong MTU. Writes and expiry stopped for as long as that lasted, and `status` exited with 0.

**The cause.** Gossip and news are small, so the leader looked well, and every server stayed connected. But one large frame stopped a server's link, and its next link met the same end.

**The fix** is that of [the leader that no server could reach](bug-a-leader-that-no-server-reached-kept-the-lead.md). Echoes wait behind a stuck frame like anything else, and a link counts only from its third echo,
so one that keeps being replaced never does. Counting open links, as was first proposed, would have missed this.

**The test.** `HandoverTest.aLeaderThatItsPeersHearButItsClientsCannotUseHandsOver`, with `LARGE_CALLS_LOST`.
