# Long paths went late, since they were walked by the character

2027-01-08 · current

**How it showed.** A dead client had 3,000 ephemerals with paths of 8 kB. Its lock went at T + 5.0 to 6.4 s, on three store nodes and two servers that shared six cores.

**The cause.** The loop that cleans up was busy nearly throughout, so the deadline was one of CPU. A delete puts its path into some twenty keys. Loops that went through a path a character at a time took 28% of that loop's time:
`Paths.sizeBytes`, which came with 0.4 to spare short paths a copy, `Paths.isValid` and `Key.groupLength`. The store's nodes run the last too.

**The fix.** A text of over 128 characters is measured by the JDK's encoder, and a key's group is found eight bytes at a time.

| one run each, under a profiler | the lock went at T + | CPU seconds of the server that cleaned up |
|---|---|---|
| 0.3 | 5.5 s | 5.5 |
| Before | 5.2 s | 6.0 |
| After, and with the store's new pages | 4.2 s | 3.8 |

So those runs do not show 0.4 to have been slower than 0.3, which had other such loops.

**What is left.** All of a large cleanup is done on one loop, after the session is due, and at first in code that is not compiled. 20,000 paths of 300 bytes take until T + 4.4 s on a fresh cluster for that reason alone.
Its steps could be read and decided in the 1.5 s before, as a crowd's are. We did not build that, since a decided step would need a way to be withdrawn if the client comes back.

**The tests.** Virtual time charges nothing for CPU, so none fails without this. `KeyAndRangeTest` checks the new search.
