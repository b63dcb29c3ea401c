# Under a limit, one restart kept idle caches reconnecting for good

2027-01-10 · current

**Who found it.** A model testing the stock clients.

**How it showed.** Ten clients each had a `CuratorCache` of 600 znodes under `--reads 500`, with T = 10 s. A minute after one restart there had been 120 suspensions and 52 leaderships given up, at an undiminished rate.

**Cause.** A limit hung up T/3 after its oldest call had come, though it was answering steadily. A cache answers a hang-up by reading everything again.

**Options.** A cache of over rate × T/3 znodes can load only if the rate or the bound on a delay gives way. To serve one session at a time helps only smaller ones. Curator takes `OPERATIONTIMEOUT` for a lost connection too.

**The fix.** The T/3 begins anew whenever a read begins or ceases to wait. So time behind a slow link no longer counts against a read either. Batches of writes, a read that cannot pass, and calls ahead of a release keep the old bound.

**What that fix broke.** A model testing it found that a lock's release by a multi of a check and a delete waited behind all of 600 reads: 29 s with T = 9 s, where 0.6 took 2.1 s. A set, or the delete of a persistent znode, can release a lock too. So every write but a lone create keeps T/3 from its own arrival, and that release takes 3.4 s. Creates are left out because they release nothing, and recipes send one behind a cache's reads at each reconnect.

It also found that a C client, which does not ping while it waits, was hung up on only 8.6 s after its last call with T = 10 s. Now a delayed client is hung up on after T/2 of silence. To test only whether it was waiting for the limit missed this: its lease runs out first, and then its calls wait for that.

**Cost.** A read or a create behind a long batch of reads waits for as long as those take. As in 0.6, a cache that needs over T/3 does not load while its session keeps sending other writes, and one that needs over T/2 does not load unless its client pings meanwhile.

**Tests.** `LimitedLibrariesTest.aCacheReadsAllItsNodesOnOneConnectionAndTheWriteBehindThemIsServed`, and the five after it.
