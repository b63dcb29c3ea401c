# A full port expired live clients

2027-01-09 · current

**Who found it.** We had [left it open](bug-resumptions-waited-behind-new-sockets.md), after undoing a fix.

**How it showed.** When a server died and the others were out of descriptors, the clients that found no place expired.

**Cause.** A full port closed each new socket unread. To count its handshake as a heartbeat had given a lock two holders, since Curator gives up a session that no server answers.

**The fix.** A full port lends a few descriptors. A resumption on one is answered, served for 20 ms, and sent on as in a drain. So clients without a place take turns, each turn resets Curator's timer, and their events still come. The limit for one address lends nothing, since it is the operator's.

We killed one of two servers under 500 Curator clients with timeouts of 10 s. The other had room for about 275, for 40 s. These are single runs, on four cores.

| | places lent | sessions lost |
|---|---|---|
| 0.4 | 0 | 225 |
| Turns of 100 ms, and a drain's quiet 200 ms before the hang-up | 8 | 121 |
| Turns of 20 ms, beside a run of tests | 15 | 41 |
| The same, with the cores to itself | 16 | 12, and none in the first 30 s |

**Cost.** A thirty-second of the descriptors, and 256 at most. A client without a place keeps being suspended, and each turn is a commit.

**Still open.** A client that finds every lent place taken for a whole timeout expires. A queue for them would keep clients from servers that have room. The run at full size was not repeated.

**Tests.** `SocketFloodTest.aClientForWhichNoServerHasRoomKeepsItsSessionByTakingTurns` and `IntakeTest.aFullPortLendsAPlaceAndTakesItBack`.
