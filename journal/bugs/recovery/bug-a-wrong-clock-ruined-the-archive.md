# Three seconds of a wrong clock ruined an archive

2027-01-09 · current

A model, testing the operator's tools, ran the archiver for 3 s with a clock that was 8 days ahead. From then on `history`, `inspect lock` and `restore --at` answered wrongly for every time, with exit 0.

**Cause.** An archive's times never go back, and an idle archiver moved its end by its own clock alone. Every later change was lifted to that time, and the same clock decided which files were old.

| Option | Verdict |
|---|---|
| Do not lift a change to the idle end. | A server whose clock is behind would put its changes before moments that they followed. |
| Begin a new run when the clock goes back. | Two runs would share times, and the old files are gone by then. |
| **Keep no time that two clocks have not shown.** | Chosen. The servers' ticks have theirs. |

**Fix.** `ArchiveClock` takes the lower of the archiver's and the servers' highest, unless they are within 5 s. We first took the second highest of all, but a server that has restarted has two ticks. While no server runs, the end goes by the archiver's, but binds no later change. A command refuses times if the archive ends in the future, as one does that 0.4 has ruined.

**Cost.** If every server's clock is behind, the archive's is too, where the archiver's used to correct it. The archiver warns of that, and such an error ends with its cause. A wrong clock that the archiver shared with a server [still got through](bug-the-archive-trusted-a-shared-clock.md).

## Four more faults of the archive

| How it showed | Cause and fix |
|---|---|
| With its newest file torn, no moment could be read. | That file has the archive's end. Now only what lies in it is refused. |
| On a full disk, a lower `--keep` deleted nothing. | Old files went only after a new base. They now go at the start too, and before the manifest is written. |
| `history` exited with 0 though its output could not be written. | Every command that only answers now checks (`LostOutputTest`). |
| A filled store had other ctimes and mtimes than clients had seen, and its base's bans. This was known. | In the format of 0.5 a change whose time was moved keeps its own too, for 9 bytes, and an order is a change in the stream. |

**Test.** `ArchivedMomentsTest`.
