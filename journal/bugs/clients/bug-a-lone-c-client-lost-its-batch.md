# One C client lost its batch, on an idle cluster

2027-01-06 · replaced by [A served call is a heartbeat](../../decisions/sessions/a-served-call-is-a-heartbeat.md)

**How it showed.** A tester of the stock clients had one C client, which owned an ephemeral, send 150,000 asynchronous sets with T = 4 s. In three runs of four it lost its connection and the remaining calls,
and in two of three with 300,000 and T = 10 s. ZooKeeper answers them all. It is not new: 0.2 lost four of four.

**Cause.** We sampled the client's socket. The library read about 25,000 replies a second, and the server answered faster, so replies filled every buffer between them.
[A probe](bug-c-client-hangs-during-a-batch.md) had to wait behind those, and the lease lapsed first.

- The server's kernel kept up to 4 MB, which is two seconds of such replies. That was too much for the first probe.
- A probe is read quickly, so Linux then enlarges the client's receive buffer. It held 10 MB of replies ahead of the next.

**Fix.** Both are bounded, in `Liveness`.

- Once a C client has over 25,000 calls waiting, the kernel is told to keep only 256 kB unsent for it (`TCP_NOTSENT_LOWAT`, on Linux only).
- On a connection that has passed a probe, its calls wait when 25,000 have been answered since its last sign of life. The next probe is then due as soon as it would count.
  Nothing waits before that, since a link that is too slow for padding must still get a batch that ends within its lease.

Neither counts anything new as a sign of life, so a paused client loses its locks as before. Seven real ones that we paused in mid-batch lost them by T + 1.9 s.
All of 16 first batches now ended whole, the longest of 600,000 calls. But an eighth client that we meant to pause, with T = 4 s on an overloaded machine, had no ephemeral by then, and so had probably lost its batch. We could not repeat that.

**Failed attempts.** Either half alone. Of batches with T = 4 s, the waiting of calls lost two of four, and the kernel's limit two of six.

**An attack on the fix** found that calls also waited during a first probe, which a link of 100 Mbit/s never passes. Half of 20 batches were lost there that used to end in time (`noCallWaitsForAProbeThatItsLinkIsTooSlowFor`).
With that mended the tester lost 3 of 19 there, on busy cores, and none of ten long ones on loopback. Before the mend one of twelve long first batches was lost on quick links, and before the fix ten.

**Cost.** After its first probe, such a client gets at most about 23,000 replies a second, and 40 MB of padding for each 25,000. The batch of 300,000 took 14 to 15 s, against 14 s when it used to succeed.
A batch whose replies would just have fitted into the kernel's buffer may now need a probe.

**Still open.** Each frame that the client sends begins the count anew. So while it is still sending a later batch on the same connection, replies can fill the buffer that earlier probes enlarged.
On a busy machine, each of three clients that sent such batches in a row lost its second or third. Its session lives on, and the new connection has a small buffer again.
We did not make calls wait while frames come: a client that never stops sending is never probed, and would be starved. A client that reads under about 10,000 replies a second can also be too slow with T = 4 s.
`SilentCrowdTest.norDoTheyWhileItIsStillSending` is expected to fail.

**Tests.** `SilentCrowdTest.aHoldersRepliesDoNotRunFarAheadOfItsProbes` and `oneThatIsPausedWhileItsCallsWaitForThatLosesItsLockInTime`, and `GreedyPeersTest.theKernelCanBeToldToKeepLittleForAPeerThatDoesNotRead`.
Simulated links have no socket buffers, so the first counts replies between probes. Only real processes show the two halves together.
