# Under a limit, one restart kept idle caches reconnecting for good

2027-01-10 · current

**Who found it.** A model testing the stock clients.

**How it showed.** Ten clients each had a `CuratorCache` of 600 znodes under `--reads 500`, with T = 10 s. A minute after one restart there had been 120 suspensions and 52 leaderships given up, at an undiminished rate.

**Cause.** A limit hung up T/3 after its oldest call had come, though it was answering steadily. A cache answers a hang-up by reading everything again.

**Options.** A cache of over rate × T/3 znodes can load only if the rate or the bound on a delay gives way. To serve one session at a time helps only smaller ones. Curator takes `OPERATIONTIMEOUT` for a lost connection too.

**The fix.** The T/3 begins anew whenever a read begins or ceases to wait. So time behind a slow link no longer counts against a read either. Batches of writes, a read that cannot pass, and calls ahead of a release keep the old bound.

**Cost.** A call behind a long batch of reads now waits for as long as those take.

**Tests.** `LimitedLibrariesTest.aCacheReadsAllItsNodesOnOneConnectionAndTheWriteBehindThemIsServed`, and the next.
