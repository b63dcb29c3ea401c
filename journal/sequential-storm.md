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
fold that overtook a failed first would leave a gap in the numbers, which ZooKeeper never does.

That left f5daf1a at 44,300 to 48,400 creates a second, to ZooKeeper's 40,700 to 42,600, on the whole quiet machine:
1.09 to 1.18 times. I meant to try two folds reading at once. It was better not to read.

## Reading nothing for a create

All figures from here on are from 17 or 18 cores of a machine whose other cores were overloaded. That costs both
systems a third, so **only the ratios carry over**. The rate is 5,000 sessions divided by the time of one create and
one delete, so I timed every stage. Means of single runs, in ms:

| | creates in a fold | asking | reading | deciding | waiting | committing | kB |
|---|---|---|---|---|---|---|---|
| before | 1,190 | 2.5 | 13.6 | 10.3 | 2.0 | 23.5 | 850 |
| no reads (126dc61) | 1,000 | 1.5 | 7.2 | 5.9 | 5.2 | 22.1 | 545 |
| a loop of its own (8f83526) | 820 | 1.2 | 5.3 | 5.1 | 5.5 | 16.8 | 450 |
| less between two commits (01f90d3) | 780 | 0.9 | 3.9 | 3.9 | 3.8 | 12.6 | 430 |

The load on the machine differed from row to row, so they show where the time goes and not what each step gained.

A create made three scans: its session, its new node, and that node's followers.

**The session: a vouch.** An origin already knows that its session was live through the tail of its feed. It now tells
the owner so. What the owner cannot know is whether, since then, the session was fenced or another copy of the order
committed. So both of those append the session's id to one more feed, of *doubts*, and a fold reads the end of that.
A session that is named there, or any at all if the feed is long or trimmed, is read as before. The conflict on the
session stays. Only an order's first copy bears a vouch. The simulator repeats frames on a link, which would have
made two first copies, so the receiver withdraws the vouch of a ticket that it has seen.

**The node and its followers: `Vacancies`.** While a lead holds, nobody else can create a child. So one look at the
parent's list shows the next 4,096 names of a prefix free, but for those that the last fold named outright. A follow of a
name that ends in ten digits is also listed under the parent, and one look shows that there are none. A lock's queue
always has some, and goes the old way, at the price of one more key for each follow. Curator's unique prefixes
still cost one scan a create, in place of three.

**The owner's loop.** With the reads gone the rate hardly moved. The owner's thread was 81% busy, half of that with its own
clients, and an outcome waited behind them. Owners now have loops that serve nobody. Last, a transaction is sized and built
when it is decided, and its receipts are stamped after the next one has left.

| considered | |
|---|---|
| Followers in their node's group. | One scan for two, but conflicts go by group: every follow would abort the node's writers, or need a tripwire. |
| Only list follows of numbers yet to come. | A follow outlasts its node, and a parent that is created anew counts from zero again. |
| A flag on the parent for names that only look numbered. | An import would have to work it out. The list of children already says. |
| One stamp of doubt for each feed. | Sessions end all the time, so most folds would need a second round trip. |
| One conflict on the doubts, not one for each session. | Saves 40 bytes in 550, and any expiry would abort the fold. |
| Links to the store for the owner alone. | Built: 40,100 against 47,700, in single runs. Its thread then does the encoding. |

Smaller gains drown in this machine's noise. So for these the variant changed every 600 ms within one run, some fifteen
times each. None was kept.

| | against none |
|---|---|
| Decide the next fold as late as possible, so that more join it. | +1% |
| Encode a large commit on the owner's thread. | +4% |
| Send it without waiting for the pacer. | +6% |
| Those three together. | -1% |
| Folds of at most 690 creates. | +17%, and in a second run +3%. It would be a ceiling on a slow network. |
| The same with the early encoding and sending. | +3% |
| Folds of at most 490. | -6% |
| Folds of at most half, or 36%, of what the owner holds. | -2%, -1% |

**Wrong guesses.** That reading was the one slow stage: committing was as slow, and hid behind it. That convoys cost much:
evening out the folds gave nothing. And the 17%, which I believed for one run.

## Where it stands

Warm clusters took turns, 3 + 4 s a run. Thousands of sequential creates a second:

| | Signalbox | before these changes | ZooKeeper | times ZooKeeper |
|---|---|---|---|---|
| 12f9467 | 47.9, 51.6, 45.3 | 29.4, 30.4, 30.5 | 23.8, 29.2, 25.9 | 2.01, 1.77, 1.75 |
| a little later, under more load | 44.5, 47.6, 46.5 | 26.4, 27.9, 29.5 | 25.6, 28.1, 27.0 | 1.74, 1.70, 1.72 |
| 25ae4f6 | 47.7, 47.7, 53.7 | | 25.9, 27.1, 27.9 | 1.84, 1.76, 1.93 |

That **meets the goal of 1.5**. [The figures](../docs/performance.md) for the whole machine are taken apart from these. Pausing the owner
cost 456 ms and killing it 256, in one run each, at 1.001 attempts a commit.

Nothing else lost that I could measure, in three turns each, old against new: `hot-keys` 201,000 to 241,000 against 215,000
to 231,000, `pipeline` 199,000 to 255,000 against 239,000 to 271,000, and a small `fleet` at 40,000 writes a second took 132 to
135 s of CPU against 130 to 135. Its latencies were all noise. On FoundationDB a small storm is right, with a pause too.

The limit is now the commit: one at a time, each passing whole through eight threads of which none is half busy. Of a session's 95
ms, 45 go on the create, 19 on the delete, 10 on reading feeds and 20 in the client and its sockets.
