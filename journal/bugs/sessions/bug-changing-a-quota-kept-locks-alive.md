# A stranger who kept changing a quota kept dead clients' locks

2027-01-05 · current

**How it showed.** With 9,000 quotas, one of which was set 50 times a second, 300 dead clients' locks stayed for 17 to 40 s past their timeout. None was under a quota.

**The cause.** Any change emptied each loop's copy of the quotas, and every transaction that found it empty read the whole list, of 4.6 MB, for itself. Cleanups did so on the loop that keeps time.

**The fix.** No write reads the list any more, unless it creates a quota. While the copy is out of date, a transaction looks up the quotas on its own nodes' ancestors, in the same trip as the nodes.
Each loop reads the list in the background, and then rests for 200 ms and a millisecond for each quota. The recounts go by the last list that was read, so changes cannot starve them either.

**The cost.** For that long after a change, a write makes one more lookup for each level of its path, and a sequential create one more trip.

**The test.** `QuotaTest.aQuotaThatKeepsChangingMakesNoWriteOrCleanupReadAllTheOthers`.

**Attempts to break it.** 200 sessions that kept creating and deleting quotas, beside the 9,000, delayed no lock: the last of 300 went 2.1 s after its timeout.
