# FoundationDB's stamps as zxids

**The problem.** A zxid has 63 bits. A versionstamp has 80: a version, which rises a million a second, and the
transaction's place in its batch. We need a slot as well, since [requests share transactions](store-contract.md#slots).

| considered | |
|---|---|
| A counter of our own. | Every commit would conflict with every other. |
| Make each transaction first in its batch, by a hidden option. | The place is then always 0, but a proxy makes a batch for every commit. |
| Pad a big fold until it closes its batch, and lend it the places that follow. | 1,500 slots. But nobody could check that no other transaction came after it. |
| **50 bits of version less a base, 8 of place, 5 of slot.** | Chosen: 35 years, 256 to a batch, 32 requests. It was worked out before the project began. |

None but the last was built. The base is stored with the tree, so an old cluster gives a new tree its full time.
Each further bit of slot would double the storm's ceiling, and halve the years. The storm meets its goal without.

**A wrong guess: that every cluster needs a knob.** A batch may hold 32,768 transactions by default, so we expected to
demand `commit_transaction_batch_count_max=256` of everyone, shared clusters too. But a proxy also closes a batch at
100,000 bytes, and counts its own record of each request towards that. With batches held open for 0.3 s and 3,000 of
our smallest transactions waiting, the fullest had **164**. That is 610 bytes each, of which about 125 are keys and
mutations that another client might do without. So about 210 is the most, and the defaults are safe. A test repeats
this on whichever version is installed.

**Checking.** The place is known only after the commit, and a client cannot ask for a knob. A probe at the start would
prove nothing, since batches fill only under load. But the cluster's status has each process's command line, so a
server refuses to start if the byte bound is raised and the count is not lowered. Every version and stamp that is
turned into a number is checked too, stored ones included, and a misfit stops the process. `FoundationDbTrapsTest`
provokes each case on a real cluster, except a version that goes back under a running server.

**What is left.** A stamp that does not fit is already in the store when we see it, and stops every server that reads
it. That takes a restore. It can happen only if the knob is raised under running servers, or not on a command line.

**Imports** need new zxids above the old ones. A lower base would cost the cluster nothing, but running servers hold
the base, and a young cluster has no room below its version. So we advance the version, unless waiting ten seconds will do.
