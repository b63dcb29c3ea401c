# A cold start excused a slow owner

2027-01-10 · current

**Who found it.** A model, [testing a slow server's return](../../experiments/breaking-late-lists-and-polling.md) on real processes. It saw this once, and found the cause by reading.

**How it showed.** Soon after a cluster's start, a server whose link was made slow kept its contended znodes, and so slowed the others' clients.

**The cause.** If slowness moves on with a server's znodes when it withdraws, it blames a hot znode, takes them back, and puts up with twice that delay for two minutes. Code that is not yet compiled looks the same.

**The fix.** The excuse lapses once the server has been quick for about ten seconds. A hot znode keeps it in use, so it lasts as before.

**The cost.** A znode that is hot in bursts, with longer pauses than that, can change its owner once for each burst. We did not time that, or repeat the run on real processes.

**The test** is `OutlierDetectorTest.norOneThatHasBeenQuickSince`.
