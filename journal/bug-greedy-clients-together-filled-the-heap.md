# All greedy clients together filled a server's heap

2027-01-05 · current

**How it showed.** `bench greedy --only-together` failed on a server of 2 GB. Collections left its heap full, its loops waited for memory, and honest requests for over 3 s.

**Cause,** in part. Thousands of unfinished frames grew in the heap by doubling, up to the whole budget for buffers, and became garbage each time that their senders were hung up on.

**Fix.** Only the first 64 kB of an unfinished frame are in the heap. The rest is in pooled pieces outside it, which count against the same budget and are freed at once.

| | collections that left the heap 95% full | each loop waited for memory | longest honest wait |
|---|---|---|---|
| before | 4 | 3.5 s | 5.0 s |
| after | 0 | 1.1 s | 8.5 s |

**Still open.** The stage failed both times. Each is one run, in which the bench, two servers and a store shared four cores of a machine whose load was 100 before and up to 190 after. So the waits say little,
and it has not been shown that the stage passes on a quiet machine. Large replies are still copied in the heap.

**Attempts to break it.** Two more runs on four crowded cores failed too, with longest waits of 7 and 15 s. In the first, one collection left the heap 95% full, and each loop waited 1.2 s for memory.
Another cause is that a loop decodes every request that has arrived before it serves any. With `watch-lists` alone the longest wait was 1.7, 3.0 and 4.5 s in three runs, and in the last no loop waited for memory.
With `refused-multis`, `long-names` and `words` beside it, each of which passes alone, it was 2.3 and 6.7 s.
Huge frames should take turns at being decoded. That was not tried, since a watch list that waits undecoded must not be overtaken by the ping that ends a list.

**Cost.** A server can now use up to a quarter of its heap's size more outside the heap.

**Tests.** `FrameReaderTest.anUnfinishedFrameIsCountedButKeptOutOfTheHeap`. `BoundedWorkTest.aSmallRequestWaitsForTheDecodingOfOnlyAFewHugeOnes` is expected to fail.
It shows only that one cause. The wait itself depends on the collector and on the machine, so no test of it would fail every time.
