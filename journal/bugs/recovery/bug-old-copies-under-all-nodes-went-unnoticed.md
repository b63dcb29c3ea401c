# Old copies under all nodes went unnoticed

2027-01-09 · current

**Found by** a model, testing [the rule for a lone node](bug-a-set-back-store-needed-an-option.md).

**How it showed.** Three nodes were stopped, and their directories copied. A client then made 20 sequential nodes and took a lock, and the copies were put back. The name `n0000000005` was given out again, and the client kept its session without its lock. So it was after a reboot, and with two old copies beside a node that had missed the writes.

**Cause.** Each node saw that its disk had gone back, and counted on its peers to have the rest. None told the others.

**Fix.** Such a node's survey answers now say how far its log may once have reached: to its crash mark's position, or without limit for a copy with no mark. Every node keeps a birthmark for that. A majority synced whatever was committed. So if most voters may have reached past the best log, a node that rejoins is in doubt, as after a force, and the next leader reports a loss (`OldDisks`). A voter that has lost its log counts with them. The lone node's rule was this one for a majority of one, and is gone.

Old disks wait for a voter that is down, as before. If it comes back with all that their marks name, nothing is lost.

| Other option | Verdict |
|---|---|
| Keep the committed round in the mark. | Exact, but a reboot loses it. |
| Report a loss if no voter of the election can vouch for its disk. | It misses two old disks beside a sound one that is behind. |
| Answer that the log is not whole, which needs no new message. | The store would wait for `force-rejoin`, even where the third node has everything. |

**Tests.** `OldDisksTest`, in which seven cases failed before, and `CrashMarkTest`. Each of these ran once on real processes, with the marks deleted in place of a reboot:

| Case | Outcome |
|---|---|
| Old copies under all of three nodes, with marks, without, and under a running server. All of five without. Two of three, and the third behind. | Names jumped, and the session ended. The next reboot changed nothing. |
| All crash, or reboot. One moves by copy, or each in turn. An upgrade from 0.4, and back. Two old copies with marks, and the third current. | Every write and the session were kept, and no name was skipped. |
| Two old copies without marks, and the third current | Every write was kept, but names jumped and the session ended. |

**Cost.** The last row: to move most voters by copy at once ends the sessions, though nothing is lost. There is one new message, which a node of 0.4 is not sent. Each store node makes a small file anew each second, and does not sync it.

**Still open.** A copy that was made under 0.4 has no birthmark, so only a crash mark shows it. Without one, the name came again. A file that was born after it was last written would show the copies of `cp -a`, but not of `cp -r`. We did not build that.
