# A promotion gave out names and zxids that had been given before

2027-01-09 · replaced in part by [Each kind of loss had its own margin of names](bug-each-loss-had-its-own-margin.md)

A model, testing the standby, restored a backup and then turned to the standby. The restore had given `job-0087400000`, and the promotion gave `job-0004600001`, at a lower zxid. Models that read the code found the other rows.

| Cause | Fix |
|---|---|
| `promote` wrote the account's note, but never read it. | It clears the notes as a restore does, and leaves its own before it serves. |
| It allowed for a steady rise of the lost primary's zxids, but FoundationDB skips 100 s at each recovery. | Ten minutes more. |
| It assumed 1,000 names a second, so its lead covered 150 s of a storm of 31,000. | The standby notes each fast parent's highest pace (`Paces`), and the promotion skips twice that. |
| A parent that never arrived began again at zero. | The new branch has an offset for later parents, in the format of 0.5. |
| Raising the counters stored old pzxids as the standby's position. | Those changes keep the position. |

We rejected the store's top rate for every parent: an hour of that is a quarter of all names. A storm that begins only after the link is cut is still covered for just 4.6 million names.

**Cost.** A rehearsal's note counts until the primary has taken a write an hour after it. A forced promotion then rewrites every node. A planned one uses an offset in the format of 0.5, so that neither cluster waits for that.

**Test.** `PromotionLeapTest`.
