# Changes written ahead

2027-01-08 · current

**The problem.** A request may have 8 MB, and a transaction 9.9 MB. So [the stream](../../../docs/recover/archive.md) left such data out, and the archiver read them from their node. If they were [replaced first](../../experiments/breaking-the-archive.md#what-stays), they were lost.

## Options

We built only the last.

| Option | Verdict |
|---|---|
| Refuse what does not fit twice. | It deletes the most code. But starting an archiver would break an application's writes, and an undo could not put such a node back. |
| The write that replaces the data records them. | It has no room if it is as large. |
| That write waits for the archiver. | An archiver that is down would stop clients. |
| **Commit the changes first, as a *parcel*, and let the transaction name it.** | Chosen. |

## The choice

The store already has dependent commits, so the transaction follows its parcel by `commitAfter`, and nothing waits for an outcome in between. If either fails, the attempt is made again like any other.
The parcel holds all the transaction's changes, so no change can lack its data, and the code for that case went from the format, the reader and the undo.

A parcel whose transaction failed is garbage, but looks like one whose transaction is slow. As an entry of the stream it would hold back the cursor until that was known. So parcels lie apart, under their read versions.
Every 10 s the archiver aborts the transactions under way that have one, and clears the parcels from before the last time that it did. No clock decides what is safe.

**What it costs.** Any other write pays one test of a field. A large one that is under way at such a moment is tried again. A parcel counts towards the backlog only until the archiver has caught up, and lies in the store for up to 20 s more.

**The tests.** `ArchiveTest.dataThatFitATransactionOnlyOnceAreArchivedThoughTheyAreReplaced` and `suchDataAreNotClearedOutFromUnderASlowWrite`.
