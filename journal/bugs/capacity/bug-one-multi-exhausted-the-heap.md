# One multi exhausted a server's heap, and any exception stopped it

2027-01-09 · current

**Found by** a model, testing the servers' guards on 0.4, and another that read the code.

**How it showed.** 360,000 sets of one node under 24 persistent watches stopped a server with 1,500 MB of heap. So did 18,000 creates with the ACL `auth` under a long user name, at 700 MB.

**Cause.** Only what a multi reads was bounded. What it makes was built whole, and measured afterwards. A step of 23 bytes can make 48 mutations, and one of 58 bytes an ACL of 24 kB.

**Fix.** A transaction counts the ACLs that it makes, and the watches by which its changes are judged. Every loop that adds to it stops once it no longer fits: over steps, calls, batches, nodes and events. The old rule then halves the work, and refuses a lone request.

**Exceptions.** [A long path](bug-a-long-quota-path-stopped-a-server.md) had shown that one unchecked size stops every server. Deciding a request changes nothing that others use, so an exception there is now treated like a transaction that is too large: the group is halved until the request is alone.
That is refused with `CONNECTIONLOSS` under a receipt, so no earlier attempt can commit as well, and its connection ends. A read is handled likewise. An `IllegalStateException`, which is a broken invariant, still stops the process, and so does anything in a server's own work.

| Option | Verdict |
|---|---|
| Catch around each task of a loop. | It cannot know whose the task was, nor what it left half done. |
| Just close the connection. | An owner on another server would need a new frame to say so. |
| **A refusal, after which a session hangs up.** | Chosen. |

A contained exception could hide a bug from the tests. So the servers' rig and the simulator fail if one is counted.

**Where the store's contract throws at a size.** At a key or a range of over 9,900 bytes, a value of over 99,000, and too many slots. A client's path becomes a key only once it is known to be valid, and has 8,192 bytes at most. Data, receipts and the stream are cut into chunks, an ACL has 64 kB at most, and batches are taken by slots.
The random requests of `SizeLimitsTest` met no exception.

**Cost.** A multi that makes over 9.9 MB of ACLs is refused even if it deletes those nodes again.

**Tests.** `StrangersTest.aMultiIsRefusedBeforeItsEventsTakeHundredsOfMegabytes` and `orItsAclsDo`, `CrashedRequestTest`, `SizeLimitsTest`. They share a JVM, so they bound what a request allocates, in place of the heap.
