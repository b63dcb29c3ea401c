# Packing FoundationDB's versionstamps into zxids

2027-01-04 · current, but for imports, which [no longer move a shared cluster's version](../recovery/restoring-beside-a-neighbour.md), and a bound that is [raised under running servers](../../bugs/store/bug-a-raised-knob-stopped-every-server.md)

## Problem

A zxid has 63 bits. A versionstamp has 80: a version, which rises by a million a second, and the transaction's place in
its batch. We need bits for a *slot* as well, since [requests share transactions](../architecture/store-contract.md#slots) and each
needs its own zxid.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Keep a counter of our own. | Every commit would conflict with every other. |
| Make each transaction the first in its batch, by a hidden option. | The place is then always 0, but a proxy makes a batch for every commit. |
| Pad a big transaction until it closes its batch, and lend it the places that follow. | That gives 1,500 slots. But nobody could check that no other transaction came after it. |
| **Take 50 bits of the version less a base, 8 of the place, and 5 for the slot.** | It lasts 35 years, with 256 transactions to a batch and 32 requests to a transaction. This packing was [given](../architecture/goals.md). |

## Choice

We took the last. The base is stored with the tree, so an old cluster gives a new tree its full time. Each further bit
of slot would double the ceiling of [the sequential storm](../requests/sequential-storm.md), and halve the years. The storm meets
its goal without that.

The place is known only after the commit, and a client cannot ask for the value of a server's setting. A probe at the
start would prove nothing, since batches fill only under load. But the cluster's status has each process's command line,
so a server refuses to start if a batch's bound in bytes is raised and its bound in transactions is not lowered. Every
version and versionstamp that is turned into a number is checked too, stored ones included, and a misfit stops the
process. `FoundationDbTrapsTest` provokes each case on a real cluster, except a version that goes back under a running
server.

One risk remains. A versionstamp that does not fit is already in the store when we see it, and stops every server that
reads it, so it takes a restore. That can happen only if the bound is raised under running servers, or somewhere other
than on a command line.

[Imports](../migration/import.md) need new zxids above the old ones. A lower base would cost the cluster nothing, but running servers
hold the base, and a young cluster has no room below its version. So we advance the cluster's version, unless waiting
ten seconds will do.

## Wrong guesses

**That every cluster would need a special setting.** A batch may hold 32,768 transactions by default, so we expected to
demand `commit_transaction_batch_count_max=256` of everyone, shared clusters too. But a proxy also closes a batch at
100,000 bytes, and counts its own record of each request towards that. With batches held open for 0.3 s and 3,000 of our
smallest transactions waiting, the fullest had **164**. That is 610 bytes each, of which about 125 are keys and
mutations that another client might do without. So about 210 is the most, and the defaults are safe. A test repeats this
on whichever version is installed.

**That advancing the version harms nobody.** After the round, an independent check showed that [each restore ages the
other trees in the cluster](../architecture/goals.md#the-second-round-from-2027-01-05).
