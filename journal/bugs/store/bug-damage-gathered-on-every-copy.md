# Damage could gather unseen on every copy

2027-01-09 · current

**Found by** a model, reading the limits that the guides of 0.4 admitted.

**How it showed.** In a test, one bit of the same checkpoint was flipped on three running nodes. They served on from memory. After a power failure that partition was gone.

**Cause.** A node reads its files only when it starts. It wrote a checkpoint only after about as much log as it has data, which in a quiet store takes days. The order log is as old as the oldest checkpoint.

**Fix.** There are two parts, since neither is enough.

- `Scrubber` reads the checkpoints in turn, and a damaged one is logged and written again from memory. It is the least urgent of `Checkpoints`' jobs, which run one at a time, so no file changes under it.
- A read may come from the system's cache, and prove nothing of the disk. So age alone also makes a checkpoint due, after 30 to 60 minutes, and the logs are then trimmed as usual. The file `identity` is written again each hour.

**Not chosen.** Writing a damaged order log again from memory. Its records replace all later entries when they are replayed, so a crash in the middle would leave a log that calls itself whole and lacks what it had acknowledged.

**What is left.** Damage to all copies of a log, within an hour or so of a crash of all their nodes, still loses data. [The logs have since come to be read too](bug-logs-were-never-scrubbed.md).

**Cost.** Up to 4 MB a second of reading, and on average up to 2 MB a second of writing in a store that is otherwise idle.

**Tests.** `DamagedDiskTest.aCheckpointThatIsDamagedOnEveryNodeIsWrittenAgainFromMemory` and `anIdleStoreDependsOnNoFileForMuchMoreThanAnHour`.
