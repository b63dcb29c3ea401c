# A write took effect behind one that had thrown

2027-01-10 · current

**Who found it.** A model reviewing the design, by reading.

**How it showed.** A `setData` met a row that could not be decoded, and got `CONNECTIONLOSS`. A create that its client had sent 50 ms later was in the tree, though it was never answered.
That breaks *ordered*: if a write takes effect, so has every earlier one of its connection.

**Cause.** A write whose decision throws still commits a receipt, which holds that error. The next write is sent as soon as the commit ahead of it is on its way, and nothing asked what that commit held.
The session stopped only when the reply came back. The test sent both writes in one turn, so they made one batch and never overlapped.

**Options.**

| option | fault |
|---|---|
| Commit nothing for such a write, and hang up. | An earlier attempt may still land, and only a receipt excludes it. |
| **Do not count that commit as one that later writes may follow.** | Chosen. `RequestFailures.endConnection` decides both that and the hang-up, so the two cannot differ. |

We looked at the other ways in which a call gets `CONNECTIONLOSS`. A read that throws releases the next write only when its step ends, which it never does. A suspect handshake and a limit refuse a call only while nothing overlaps it.

**Test.** `CrashedRequestTest.noWriteTakesEffectBehindOneThatCrashed`. It needs a damaged row, so we did not run it on real processes.
