# Breaking the fixes of the tools and listings

2027-01-10 · current

A model that had written none of them read ten fixes, and tried them at ac690c86 on real processes and three cores. **It found no lost write and no wrong answer.** Most cases ran once, and none had a run on the older code.

| Fix | What was tried | Result |
|---|---|---|
| [Copies](breaking-the-tools-of-0.6.1/fixed-copies.py) | A load of 12,000 jobs beside a consumer, while store nodes were paused and killed four times. Real dumps of ids, times, dates and padded numbers, and handwritten ones of all but the last. A home that cannot be written. | Each job came once, but nothing shows that a commit's outcome was unknown. No dump was refused. The home gives two warnings. |
| [Backups](breaking-the-tools-of-0.6.1/fixed-backups.py) | One was paused while its store was stopped, killed, killed without its crash mark, or set back. | The first three ended well, and the last failed, as it should. |
| [The archive](breaking-the-tools-of-0.6.1/fixed-archive.py) | History, an undo and a new store across a move. Times within the outage. A move that was taken back. Unread changes, and two moves with no archiver between. | The trees had the right numbers of znodes. Only the last two cases have a gap, which is real. |
| Moves | From a built-in store that runs or has ended, and a FoundationDB that is paused or has ended. | Only the paused one needs `--old-store-is-stopped`. |
| Notes | A force of three nodes, with a server and without, and then an older backup. Forces of a store that may grow. A forced promotion after a load. A move after a load. | Names rose. The move skipped none. |
| Rolls | The case that showed the bug. | All three servers came back. |
| [Listings and PROXY](breaking-the-tools-of-0.6.1/fixed-listings.py) | 32 recursive listings against a model. 40 interleaved listings in pages, each page asked twice and then deleted. 14 headers, whole and byte by byte. | No answer was wrong. A directory of 90,000 was refused at limits of 100,000 and more, on a heap of 700 MB. |

## What the fixes cost

- If a failed roll's server is then retired, a roll with another `--exec` now begins with that server, and fails until it gets `--afresh`. `status` does not list the server, and the message does not name the option. The guide does.
- A force leaves no note if no server runs, since a server settles the loss. It then takes 10 s longer, and asks for a backup.
- After a load of a counter of 100 million, the restore of an older backup raised an unrelated parent's by 108 million.

## The tests that were changed

`TreeCommandsTest.butTheJobItselfIs` lost its demand that a stale copy of a job be overwritten. That was the guess behind the bug, and `aJobOfAnotherQueueIsNeverOverwritten` demands the opposite. In `DumpCountersTest`, `RollTest`, `ReadsTest` and the scenarios' `Copy`, only helpers changed, and the old cases are as strict as they were.

## Not tried

Programs of 0.6.0 beside these, `--keep` across a move, PROXY before TLS, and `tree rm` on a full store. By the code, a receipt does not count as growth there. Also by the code, a move needs the new option if the old nodes' names no longer resolve.
