# Servers went on in a tree that was cleared under them

2027-01-05 · current

On FoundationDB an operator can clear a prefix, and restore into it, while servers run. Their sessions were never fenced, so they were answered from the empty or the restored tree.

**Cause.** A tree had no identity that a running server checked.

**First fix.** The format's mark now has its versionstamp beside it, among the markers that every server tails, so that no reply gets ahead of it. A server stops if the mark goes or falls, or is the same with another versionstamp.

**What broke it.** On a real FoundationDB, a handle went on writing blindly into a cleared prefix, as a server's ticks do. One such key makes a restore refuse the prefix as somebody else's.
And by reading, a server kept the old tree's way of making zxids if the clearing came before its first look at the mark, or if it slept through a restore before the upgrade to 0.3 was confirmed.

**Fix.** The adapter also checks the prefix's header, which no two trees share (`HeaderCheck`). A read does so if its version is newer than any that has been checked, and a blind commit does with its fresh version. Every commit conflicts with a change to it.
That covers `backup`, `restore` and `import` too. Reading the header before every commit failed: 3,000 blind commits made as many reads, and some came too late.

**Cost.** One new key, from the format of 0.3 on. On FoundationDB, up to one more key is read with each read, a blind commit takes one more trip, and all reads need the header's shard.

**What was left,** until [a lease ended in versions too](../../decisions/sessions/a-lease-in-versions.md). `fdbrestore` puts every key back as it was, the header too, and the cluster's version goes on rising. So a server that starts afterwards sees the same keys and the same version in two runs:
one in which a restore undid a client's lock, and one with no restore, in which it only read. The client's handshake is the same as well, since a read also gives it a new zxid. It must be told "expired" in the first run, and must keep its session in the second.
A key that every commit writes would warn only the servers that slept through it. The guide says to use `signalbox restore`, which leaves a record of itself.
`StoredFormatTest.aClientIsNotLeftBelievingInALockThatWentWhenTheKeysWereSetBack` is expected to fail.

**Tests.** `StoredFormatTest.aServerWhoseTreeIsClearedUnderItStopsAndAnswersNothing`; `FoundationDbTrapsTest.aHandleNeitherReadsNorWritesAPrefixThatWasCleared`.
