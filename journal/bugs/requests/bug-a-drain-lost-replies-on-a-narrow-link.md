# A drain lost replies on a narrow link

2027-01-06 · current

**How it showed.** The promise check gave a stock Java client 20 reads of 100 kB and 20 writes over a link of 4 Mbit/s, and sent its server SIGTERM.
A dozen writes got `CONNECTIONLOSS` and had taken effect. The log said that every request had been answered.

**Cause.** A connection counted as done once its link had taken the last reply, and the process ended 250 ms after the last of them. The client's next frame met a closed
socket, and the reset threw the replies away. Shedding gave them 2 s. A client that was evicted or timed out during a drain did not count as cut off at all.

**Fix.** A connection that is shed or drained, or whose session closes during a drain, ends only its output (`Link.endOutput`) and stays until its client closes. Meanwhile it is a connection like any other whose
link is not writable: its frames renew the lease, its memory counts against the budget, and it is cut off after one session timeout. The drain's own deadline still holds.
Whichever way a connection closes during a drain, the log now warns if it was owed an answer.

**Not chosen.** A longer linger in the closed link would hold memory that no budget counts, and would let a session expire while its client was still reading. The peer's acknowledgement
of the last byte shows too little: a proxy may have given it, and a client whose write fails drops what it has not read.

**An attack on the fix** found that one paused client, whose last reply was long ago, held a lone server's restart for 7 s. Twenty Java clients gave up their sessions meanwhile. So the last server waits only a second, and warns if it gives up
(`itWaitsForAPausedClientUnlessItIsTheLastServerAndThenOwnsUp`).

**A failed attempt** let every server wait for as long as a link of 1 kB a second could be carrying a reply, and took that time for proof. A client that was paused for 3 s then again had failed writes that took effect, without the warning. And one that had read 50 kB still held up the restart.

**Cost.** A stock client closes as soon as it has read to the end, which adds one round trip to a drain. One that is paused or gone holds the drain for up to `server.drain-time` and 2 s, and brings the warning though it may have had every answer.

**Still open.** Replies that need longer than the whole drain are still lost, now always with the warning: 20 reads of 500 kB at 10 Mbit/s failed two writes that took effect. The process must end within 10 s, so both promises cannot be kept. `aWriteThatTookEffectIsAnsweredHoweverNarrowTheLink` is expected to fail.
A shed client that needs more than its timeout to read the rest is cut off, as it would be if it stayed. Outside a drain the reply to `closeSession` still has 2 s, and nothing is promised of requests that lose it.

**Tests.** In `DrainTest`: `itEndsOnlyOnceTheLastReplyHasCrossedANarrowLink`, `itEndsOnTimeAndOwnsUpIfRepliesAreStillOnTheirWay` and `aClientThatPingsButNeverClosesIsHeardForOneTimeoutAndNoLonger`.
On real sockets, `NettyNetworkTest.aLinkThatHasEndedItsOutputDeliversAllAndListensUntilItsPeerCloses`.
