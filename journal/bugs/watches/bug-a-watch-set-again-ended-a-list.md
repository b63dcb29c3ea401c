# A watch that was set again made a piece of a list look like its last

2027-01-10 · current

**Who found it.** The simulator's seed 74, after another change had shifted its timing.

**How it showed.** A Go client came back, set one of its watches again, and then sent its list in two pieces. A reply left between them, ahead of an event that a watch in the second piece was owed. That breaks *resumable*.

**Cause.** A piece is taken for the last if it [had room for any path that is still to come](../../decisions/watches/where-a-list-of-watches-ends.md). Go had cut its list at a long path. That was the watch which its request had set again, so the server no longer counted it as one to come, and the piece had room for all the others.

**The fix.** For a client that may list late, the paths that count include those of the watches that this connection has set, fired or removed. Go makes its list before it learns of any of that.

**The cost.** A last piece that ends within one such path of 128 kB is now taken for a full one, so a watch in doubt waits for Go's pings.

**Test.** `DoubtfulWatchListTest.soDoesOneWhoseRequestAheadOfItsListHasSetAWatchAgain`. We did not run it with the real client.
