# A Node.js lock holder was cut off in the middle of a frame

2027-01-09 · current

**Who found it.** A model testing the stock clients. It came from [the fix for paused clients](../sessions/bug-a-paused-client-kept-its-lock-during-a-batch.md), and was never released.

**How it showed.** Node.js held a lock with a timeout of 10 s, and read 200 values of 20 kB over 200 kB/s. Three of six such clients never got connected again, and lost their locks untold.

**Cause.** It sends no ping while it reads, so it was hung up on, in order. But a step gives its link a megabyte at once, a link that closes with over 512 kB unsent is aborted, and any other gives up after 2 s. Node.js keeps a torn frame for its next connection.

**Options.** A longer linger would hold memory that no budget counts, and the end would still wait behind a megabyte, for longer than the session lasts.

**The fix.** The replies of a client that may be Node.js wait in the outbox while its link is not writable. The hang-up only ends the output, as in a drain, so the connection and its memory count until the client closes or its session is due.

**Cost.** It still loses its connection, and the rest of its batch.

**Tests.** `SilentCrowdTest.andGetsItSoonEnoughToComeBackForItsLock`. A simulated link cannot tear a frame, so that checks how much the link is given.
