# A slow listener learns too late that its server has gone

2027-01-09 · current

**Found by** a model, testing events: on links of a few kB a second, 7 of 30 live listeners expired. Its script was not at hand, so this may not be its case.

**How it showed.** 30 bare clients with T = 10 s read 2 to 5.6 kB a second, and were owed 1,500 events of 235 bytes. Each of two servers was drained once. This was run once.

| The client learns of the close | Expired |
|---|---|
| When its next ping fails | 0 of 20 |
| Only after it has read all that was buffered, as behind some proxies | 9 of 10 |

Both drains ran out of time, since these clients did not close soon enough. The first twenty then began their replays again.

**Cause.** About 130 kB lay in buffers on the client's side, which is 23 to 65 s of reading. For that long it gave no server a sign of life.

**Still open.** No fix was tried. To the other servers such a client looks dead, and a dead owner's lock must go. Its own server cannot pace it, since TCP has acknowledged those bytes and no client confirms an event.

**Test.** `LongReplayTest.aListenerOutlivesADrainWhoseCloseWaitsBehindATimeoutOfEvents` is expected to fail.
