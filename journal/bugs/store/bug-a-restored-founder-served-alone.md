# A founder that was restored from an old image served alone

2027-01-05 · current

**How it showed.** A store grew from one node to three. The first machine was restored from an image of when it was alone, while the others could not be heard.
It answered reads with old data, and acknowledged writes that were then lost.

**Cause.** The machine is the same in every byte as when it was right to serve, so no code on it can tell. We had listed this as a limit.

**Fix.** We took the case away. A store that begins alone chooses at its birth, and the choice is a file on its disk before the store is.
Either it never admits a node, and then no image of it can be outgrown. Or it may grow (`store.may-grow`), and then its only voter serves only after the operator's `force-rejoin`,
which holds for that one process. A setting or a flag could not confirm a start, since it would go back with the image. Nor can the choice be made later, since earlier images would not have it.
`local` starts its nodes from a plan that has them all, so it confirms them itself.

**Options that we left.** Noting the identity file's inode would catch `cp`, but not a disk's snapshot. Making every lone node wait would end its recovery from a loss of power.

**Tests.** `GrowingFromOneNodeTest.anImageOfTheFounderWaitsForTheOperatorOrTheOthers` and `aStoreThatWasNotFoundedToGrowStartsByItselfAndNeverGrows`.

**Cost.** A lone store with the default settings, or from 0.2, now grows only by backup and restore. One that may grow needs a command at each start until it has,
and so does a store of 0.2 that has several members and one voter. The images of a store that had grown under 0.2 have no such file, so they are as unsafe as they were.

**Attempts to break it.** It held with real processes, and the same run lost a write once the file was taken out of the image. A store with the default settings goes on serving, and through a restart, while
its applicants wait, and they now name the way out. A prompt confirmation [did too much](bug-the-only-voter-served-from-an-old-disk.md).
