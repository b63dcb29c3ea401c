# A manual by task

2027-01-10 · current

**The problem.** The guides had 64,000 words on 25 unsorted pages, and known issues filled 60% of the README. A model that read them as a newcomer found seven contradictions, no runbook for 21 of 28 alerts, and backups hidden under "Migrating".
Every fix had added a clause, and earlier rounds had kept the pages short by compressing sentences until only their author could read them.

## The options

| Option | Verdict |
|---|---|
| Shorten each sentence again. | That is how the riddles came about. |
| Keep every condition in the guides, in plain sentences. | Not tried. Each riddle that we spelt out grew, so the manual would have too. |
| **Ask of each fact who acts on it.** | Chosen. What an operator or an application's author acts on stays, in plain sentences. Mechanisms and test methods go beside their code, and past runs [to the journal](../../measurements/figures-from-the-earlier-manual.md). |

The guides came to 28,300 words by `wc -w`, with the generated pages and ARCHITECTURE.md, before that day's new features. Less was deleted than that suggests. About 26,000 words now lie beside the code, mostly in their old wording, and have not been rewritten.

The guarantees were the exception to the rule. Nobody acts on most of their exceptions, but a promise is only as good as its list is complete, so all of them stayed.

## What keeps it true

- `ReferenceTest` and `MetricsTest` write the settings, commands and metrics from the code, and fail if a page differs.
- `DocumentsTest` checks every link and heading, the pages that messages and packaged files name, the contents, and that each alert has a runbook.
- The tarball had dead links wherever a page pointed at a source file. `bin/release` now turns those into plain text, and `ReleaseTest` checks the rest.

## "Raised further than usual"

The promise about fencing tokens had this exception, and 0.5 had said "above the ceiling". It looked like a weakening, and is not. Since [a copy leads its original](../recovery/a-copy-leads-its-original.md), every restore starts half a year above the ceiling, so the old words would have excepted them all.
The rule is the same: a restore that finds no note starts at the level for its date (`Timeline.leadAt`), so it can fall below an earlier one that started above that level. Three things put one there:

1. A higher `--above`.
2. A store whose zxids were higher already, of which the restore warns (`Restore.fit`).
3. The note of a restore just before it, which adds ten minutes at two thirds of the ceiling's rate (`CounterJump.zxidsAfter`). The level overtakes that in about a quarter of an hour.

This is from reading the code, and was not run.
