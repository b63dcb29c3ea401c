# Three commands gave wrong answers, and exited with 0

2027-01-10 · current

**Found by** two models, testing the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Under a `LANG` that the machine lacks, `tree find --name malmö` found nothing. | The JVM then reads its arguments as ASCII. The launcher mended only `C` and `POSIX`, and only two commands looked for garbled text. | The launcher asks `locale`, and falls back to `C.UTF-8` if any category is missing. A real Latin-1 is kept. Any argument with U+FFFD is refused before the parser. | `TenantsTest.aNameSurvivesALocaleThatIsMissingAndIsRefusedInAnotherEncoding` |
| `history --from` a moment before the archive's start listed nothing. | It checked the end and the gaps. | It warns, and exits with 3. | `ArchiveAndUndoTest` |
| After a restore, `tree get` showed the cversion 2,906,001 where a client read 1, and `tree diff --stat` called a fresh backup different. | One field stood for both the cversion and the next name, by three rules. | `VersionSkips.shownNames` gives the cversion to servers and tools. The next name travels beside it. | `TreeCommandsTest.namesThatAClusterHasSkippedCountInACopyAndInAStatAsForAClient` |

**Cost.** One small process at each start. Data with U+FFFD in them must be given with `--file`.
