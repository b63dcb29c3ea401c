# A quota's usage was stale between two pipelined writes

2027-01-05 · current

**How it showed.** A read of `zookeeper_stats` that was sent between two writes missed a create that another client had already been told of, in 12 seeds of 30.

**The cause.** A read among writes is decided at a version that may be old, and is kept right by its conflicts. Nothing conflicts on usage.

**The fix.** A write batch ends before such a read, which is then served by itself at a fresh version.

**The cost.** One more trip to the store for a client that pipelines this way.

**The test.** `QuotaTest.usageThatIsReadBetweenTwoWritesShowsWhatOthersHaveBeenTold`.
