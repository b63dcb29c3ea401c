# 200 watch lists ran a server out of memory

2027-01-05 · current

**How it showed.** 200 sessions each sent a `setWatches` of 1 MB that named `/` 208,000 times, and a server of 2 GB died.

**Cause.** A waiting call counted as twice its frame, but five bytes of such a list become over a hundred in the heap. A multi's steps and an ACL's entries swell too.

**Fix.** `Call.weightBytes` adds 128 bytes for each listed watch and ACL entry, and 64 for each step, and the inbox, the buffer budget and the audit log's queue all count that. A watch that is listed
twice is dropped when the call is decoded.

**Cost.** A multi of very many tiny steps counts for up to three times as much, so a server that is short of memory hangs up on its sender sooner.

**Attempts to break it.** The server lived, but `bench greedy --kinds watch-lists` failed. To decode the lists made it lag, and as they exceeded no budget, it shed honest sessions for that.
Huge requests that crowd a loop's inboxes now count as backpressure, during which nobody is shed.

**Tests.** `MemoryBudgetTest.aRequestCountsForWhatItBecomes` and `SheddingTest.nobodyIsShedForALagThatLongWatchListsCause`.
