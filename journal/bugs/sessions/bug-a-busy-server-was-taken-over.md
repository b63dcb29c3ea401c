# A busy server's share of a rack was ended twice

2027-01-08 · current

## Problem

On slow disks, a server that does not answer greetings has its slices of the expiry index taken over. A lost rack's events
make every server slow to answer, so silence did not count while a server was itself ending a crowd. A test holds that three
servers end 600 sessions in fewer than 630 attempts, with syncs of 500 ms. After changes that had nothing to do with it, it
counted 704.

It had passed by its seed. Of 40 seeds, 2 failed on `cb78f24f` and 6 on that day's code. A trace showed why. One server's
last terminations committed at some sync, and it had no crowd any more. The silent server's had just missed that sync. So the
first took them over, and did a hundred again. No answer was wrong, and no lock late.

## Options

| Silence counts | Seeds of 40 that repeat work |
|---|---|
| Once the server's own crowd has gone | 6 |
| Likewise, but only until the store would have shown a death ([the patch](bug-a-busy-server-was-taken-over.patch)) | 6 |
| **Three quarters of a commit after its own crowd has gone** | 0 |

The wait could make a truly frozen server's locks late. We froze one of three at five moments of a rack's end, with four seeds
each, and noted when the last attempt began, in ms after the timeout:

| Sync | Frozen at | Before | After |
|---|---|---|---|
| 300 | 1,000 | 2,100 to 2,400 | 2,100 to 2,400 |
| 300 | 1,500 | 1,600 to 3,000 | 1,600 to 3,000 |
| 500 | 1,000 | 2,600 to 3,600 | 2,600 to 3,600 |
| 500 | 1,500 | 2,600 | 3,100 to 3,300 |

The other moments did not change. The worst case stays as it was, and with one more commit is within the 5 s.

## Choice

The wait. It is a little more than one sync, which is by how much two shares of one rack end apart. The test keeps its seed,
and has two more that failed.

## Wrong guesses

We first thought that the silence was old, so that the silent server's ticks would have proved it alive. It had lasted 1.5 s,
and the store needs over 2 s to show a death on such disks. At that moment a busy server looks just like a frozen one.
