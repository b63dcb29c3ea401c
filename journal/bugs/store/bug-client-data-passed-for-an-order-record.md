# A client's data passed for a record of the order log

2027-01-09 · current

**Found by** a model, testing the built-in store of 0.4.

**How it showed.** A client kept setting its own znode to 52,000 made-up records, each with the checksums for one guess of its place. After a clean restart all three nodes called their order logs corrupt and set them aside, and the store never served again.

**Cause.** [We had fixed this once](bug-client-data-could-pass-for-a-record.md), in the log of sections. Then [one sync for a commit](../../decisions/store/one-sync-for-a-commit.md) put clients' bytes into the order log too, which had no secret and used its files again. An old value beyond the log's end "proved" that the end was damage. All nodes have nearly the same bytes, so three copies were no help.

**Options.**

| Option | Verdict |
|---|---|
| Give the order log the secret at once. | 0.4 passes no secret there. A node that was rolled back would call the log corrupt, which is the very bug. |
| Give it the secret from format 0.5, and nothing else. | Leaves the hole open until the confirmation, and at the upgrade's own restarts. |
| Carry no sections until then. | A leader of 0.4 still carries them, and each commit would take a second sync. |
| Never use a file again. | A torn write leaves a value beyond the end too. |

**Fix.** Three rules, in `WriteAheadLog` and `Segment`, for any log that holds clients' data.

- From format 0.5 the order log's segments have the secret. They are marked with that format, so 0.4 refuses them and does not repair them.
- A file is used again only under the secret.
- In a segment without it, nothing beyond the end proves damage. A flipped bit there then looks like a lost end, which the file `committed` and the peers already make up for.

A log that was set aside used to be deleted as soon as its node had joined, even by force, when it may be the only copy. After a force it is now renamed to `kept-damaged-...`, and only an operator deletes it. Setting a log aside replaces no earlier one.

**The other files with clients' bytes.** Checkpoints, backups and the archive are read from the front by lengths of our own, and nothing searches them for a record. The importer does search a torn record of ZooKeeper's log, but what it finds can only make it refuse.

**What stays.** The last segment that 0.4 itself wrote may be a used file. A made-up record that lies exactly at its end is replayed, once, at the upgrade. It has every byte that a true one has, so nothing can tell them apart.

**Cost.** Until the upgrade is confirmed, each segment of the order log is filled with zeros first, so that log writes its bytes twice. We did not measure that.

**Tests.** `ForgedRecordTest`, `WriteAheadLogTest.aFileWithClientsDataIsUsedAgainOnlyUnderTheSecret` and `DamagedDiskTest.aDamagedOrderLogIsKeptForGoodIfItsNodeJoinsByForce`.
