# A paused client kept its lock during a batch

2027-01-09 · current

**Who found it.** We had [accepted it](../../decisions/sessions/a-served-call-is-a-heartbeat.md) in 0.4, and deleted its test. A model testing that release's writes showed it on real processes.

**How it showed.** A lock's holder sent 3,000 calls and was paused. At a timeout T of 4 s, its lock was still there after a minute. Behind a proxy a dead machine does the same.

**Cause.** The C client sends no ping while a call is outstanding. To serve its long batches, each reply that a silent client's machine took counted as a heartbeat. A paused process's kernel takes them too.

**Options.**

| option | fault |
|---|---|
| [Send more than the sockets hold.](../clients/bug-c-client-hangs-during-a-batch.md) | That padding broke other clients, and a proxy can hold any amount. |
| Look at TCP's window, to see whether the peer really reads. | A proxy really reads, whether or not its client lives. And a slow batch brings a kilobyte a second, which need not move the window in time. We did not build it. |
| Make the client speak. | By its source, no frame does, short of the answer to its last call. |
| Count no reply for anybody. | No C client would ever finish a long batch, though most hold no lock. |
| **Count replies only for a session that owns no ephemeral.** | Chosen. |

**The fix.** When a client has been silent for nearly T/3 with calls waiting, its session reads whether it owns anything (`Ownership`). If not, its replies count as before, and its ephemeral creates wait for its next frame. So no ephemeral ever rests on a heartbeat that its client did not earn.
An owner's replies stop when its lease ends. kazoo and Node.js then ping, and go on. A client whose xids look like C's will not, and is hung up on at once, with 2T/3 left to come back. Any other gets T/3 in which to ping.

**A bug of the fix.** A model that tried to break it gave kazoo a batch of reads over 300 kB/s, with T = 6 s. It was still reading, so it did not ping, and the hang-up waited behind megabytes until its session had expired.
So the kernel now keeps only 256 kB for such a client from the start of its batch, and the hang-up is a reset if anything is untaken. Node.js still gets an orderly close: after a reset it kept the torn frame, and did not come back. What the client's own socket or a proxy holds is beyond a server's reach.

**Cost.** A live C client that owns or creates an ephemeral loses its connection if a batch takes over T/3 + 1.5 s. Its remaining calls end with `CONNECTIONLOSS`, and it keeps its session and its locks. ZooKeeper answers them all, and keeps a paused client's lock meanwhile.
The stock client, with 10,000 calls and T = 10 s, got 768 answers, was hung up on after 4.95 s, and was back with its lock 32 ms later.

**Tests.** `BacklogTest.aCClientThatIsPausedDuringABatchLosesItsLockInTime`, `soDoesOneBehindBuffersThatHoldAWholeProbe`, and `SilentCrowdTest`. The cost is `BacklogTest.aCClientWhichNeverPingsDuringABatchGetsAllOfIt`, which is expected to fail.
