# The sequential storm

**The problem.** A suffix is the count of the parent's earlier creates, and it is part of the new node's
keys. So unlike a [version](hot-keys.md) it must be known before the commit, and every sequential create
depends on the one before. The [baseline](baseline.md) folded within each loop, and its sixteen loops fought:
10,600 creates a second, p99 1.9 s. ZooKeeper makes 40,000.

**Owners.** A create that is aborted by another marks the parent. All who see the mark, plain creates
included, send their orders to the one loop that owns it, by rendezvous hashing over the servers that have
pulsed lately. Deletes have a counter of their own and stay where they are, which halves the owner's load.
A dead or paused owner is given up after four silent pulses, and its orders are sent again: a
[receipt](exactly-once.md) makes that safe. Pulses come only while the store commits, so a stalled store does
not make every server suspect every other.

That gave 31,000 to 34,000 a second on a quiet machine (bed338f, four runs), at 1.00 attempts a commit. The
owner's thread was 70% busy. A fold took about 45 ms, half of it waiting for the store.

| considered | |
|---|---|
| Blocks of numbers for each server. | A smaller number could appear after a larger one, which breaks locks. |
| Guess the next names, and read them with the parent. | Built. It saves a round trip and a second decision. No gain that I could tell from noise. |
| Send the next fold before the last has committed. | They could commit out of order, or the first not at all. |
| Let folds alternate between two conflict keys. | I had proved it right, and then found that two owners' first folds break the proof. |
| **Decide the next fold while the last one commits.** | Built: `Lead`. |

**The lead.** The next fold cannot read the counter, which is about to change, and must not conflict on it.
So a parent has two counters, and the suffix is their sum. Everyone adds to the common one. An owner that finds
the common one exactly as its own last fold left it adds to the other, and depends only on the common one. Any
other create, or another owner's first fold, changes that and stops it. It checks by value, so no argument
about timing is needed. A fold is still sent only after the one before it has committed.

It is used only when 64 orders are waiting, because it adds a commit's wait to a lock that is merely busy.
With it, 578e80a made **43,900 to 46,700** in three runs, to ZooKeeper's 39,700 to 41,600. That is 1.1 times,
and **misses the goal of 1.5**. I had expected 55,000. Pausing the owner cost 433 to 497 ms, and killing it 242 to 268.

**The ceiling.** I had taken it for the owner's thread. That is only 64 to 73% busy. Timing each fold showed
two stages: reading and deciding, at 11 to 17 us a create, and committing, at 9 or more. A fold passes whole through
each thread on its way, so a stage's time is the sum of theirs, and only one fold is in each stage.
Single runs, on 18 cores of a busy machine:

| | creates a second |
|---|---|
| at first | 41,000 |
| a fold's commit leaves before the next is read for, and before the last is answered | 45,000 |
| no compression within one machine, and a pipelined lane | 51,000 to 52,000 |
| folds of at most 800, or 400, in place of about 1,500 | 50,000, and 40,000 |
| later, a fold's reads sent in pieces while it still asks; not kept | 51,000 and 56,000, against 55,000 without |

Two commits cannot be under way: conflicts can say only "not if that was written", never "only if", so a second
fold that overtook a failed first would leave a gap in the numbers, which ZooKeeper never does. Two folds could be
*reading* at once, and that is the next thing to try, though the owner's thread would then stop it near 70,000. After
that, three scans a create could be one, if followers lay in their node's group and an origin could vouch for its
session to an owner.

**Where it stands** (f5daf1a, three runs). 44,300 to 48,400 creates a second, to ZooKeeper's 40,700 to 42,600. That is
1.09 to 1.18 times, and **still misses 1.5**. Pausing the owner cost 368 to 427 ms, and killing it 167 to 204.
