# The sequential storm

2027-01-04 · current, but names are [checked in one way](write-path.md), [groups overlap](overlapping-requests.md), and [a mark takes two conflicts](a-plain-first-attempt.md)

## Problem

In the storm, 5,000 sessions create sequential nodes under one parent. A suffix is the count of the parent's earlier
creates, and it is part of the new node's keys. So unlike [a node's version](hot-keys.md) it must be known before the
commit, and every sequential create depends on the one before. The [baseline](../../measurements/baseline.md) grouped creates within each
event loop, and its sixteen loops fought each other. It made 10,600 creates a second, with a p99 of 1.9 s. ZooKeeper
makes 40,000, and [the goal](../architecture/goals.md) was 1.5 times that.

## Options

We took three steps, each with its own alternatives. A *group commit* is one transaction that carries many sessions'
creates.

### One owner for the parent

A create that is aborted by another marks the parent. All who see the mark, plain creates included, forward their
requests to the one event loop that owns it, which is chosen by rendezvous hashing over the live servers. Deletes have a
counter of their own and stay where they are, which halves the owner's load. A dead or paused owner is given up after it
has missed four ticks (a server's small commit, ten times a second), and its requests are sent again. A
[receipt](exactly-once.md) makes that safe. Ticks come only while the store commits, so a stalled store does not make
every server suspect every other.

That gave 31,000 to 34,000 a second on a quiet machine (`bed338f`, four runs), at 1.00 attempts a commit. The owner's
thread was 70% busy. A group commit took about 45 ms, half of it waiting for the store.

### Deciding the next group while the last one commits

| option | result |
|---|---|
| Give each server a block of numbers. | A smaller number could appear after a larger one, which breaks locks. |
| Guess the next names, and read them with the parent. | We built it. It saves a round trip and a second decision, but gained nothing that we could tell from noise. |
| Send the next group before the last has committed. | They could commit out of order, or the first not at all. |
| Let groups alternate between two conflict keys. | We had proved it right, and then found that two owners' first groups break the proof. |
| **Decide the next group while the last one commits.** | We built it (`SequenceReservation`). |

The next group cannot read the counter, which is about to change, and must not conflict on it. So a parent has two
counters, and the suffix is their sum. Everyone adds to the common one. An owner that finds the common one exactly as
its own last commit left it adds to the other, and depends only on the common one. Any other create, or another owner's
first commit, changes that and stops it. It checks by value, so no argument about timing is needed. This is used only
when 64 batches are waiting, because it adds a commit's wait to a lock that is merely busy.

With it, `578e80a` made **43,900 to 46,700** in three runs, to ZooKeeper's 39,700 to 41,600. That is 1.1 times, and
**missed the goal of 1.5**. Pausing the owner cost 433 to 497 ms, and killing it 242 to 268.

Timing each group showed two stages: reading and deciding, at 11 to 17 µs a create, and committing, at 9 or more. A
group passes whole through each thread on its way, so a stage's time is the sum of theirs, and only one group is in each
stage. These are single runs, on 18 cores of a busy machine:

| change | creates a second |
|---|---|
| none | 41,000 |
| A commit leaves before the next group is read for, and before the last is answered. | 45,000 |
| There is no compression within one machine, and the Raft log is pipelined. | 51,000 to 52,000 |
| Groups hold at most 800 creates, or 400, in place of about 1,500. | 50,000, and 40,000 |
| Later, a group's reads are sent in pieces while it is still asking (not kept). | 51,000 and 56,000, against 55,000 without |

Two commits cannot be under way. A conflict can say only "not if that was written", and never "only if". So a second
group that overtook a failed first would leave a gap in the numbers, which ZooKeeper never does. That left `f5daf1a` at
44,300 to 48,400 creates a second on the whole quiet machine, to ZooKeeper's 40,700 to 42,600, which is 1.09 to 1.18
times. We meant to try two groups reading at once, but it was better not to read.

### Reading nothing for a create

All figures from here on are from 17 or 18 cores of a machine whose other cores were overloaded. That costs both systems
a third, so **only the ratios carry over**. The rate is 5,000 sessions divided by the time of one create and one delete,
so we timed every stage. These are means of single runs, in ms. The load on the machine differed from row to row, so
they show where the time goes and not what each step gained.

| step | creates in a group | asking | reading | deciding | waiting | committing | kB |
|---|---|---|---|---|---|---|---|
| before | 1,190 | 2.5 | 13.6 | 10.3 | 2.0 | 23.5 | 850 |
| no reads (126dc61) | 1,000 | 1.5 | 7.2 | 5.9 | 5.2 | 22.1 | 545 |
| a loop of its own (8f83526) | 820 | 1.2 | 5.3 | 5.1 | 5.5 | 16.8 | 450 |
| less between two commits (01f90d3) | 780 | 0.9 | 3.9 | 3.9 | 3.8 | 12.6 | 430 |

A create made three scans: of its session, of its new node, and of that node's subscribers.

**The session.** The server that holds the connection already knows from [its feed](../watches/feeds.md) that the session was live
up to some version, and now tells the owner so (`Vouch`). What the owner cannot know is whether, since then, the session
has ended or moved, or another copy of the request has committed. So both of those append the session's id to one more
feed, of revocations, and a group reads the end of that. A session that is named there is read as before, and so is
every session if that feed is long or trimmed. The conflict on the session stays. Only a request's first copy bears the
hint. The simulator repeats frames on a link, which would have made two first copies, so the receiver ignores the hint
on a request that it has seen.

**The node and its subscribers** (`Vacancies`). While the owner is deciding ahead, nobody else can create a child. So
one look at the parent's list shows that the next 4,096 names of a prefix are free, but for those that the last group
named outright. A subscription to a name that ends in ten digits is also listed under the parent, and one look shows
that there are none. A lock's queue always has some, and goes the old way, at the price of one more key for each
subscription. Curator's unique prefixes still cost one scan for each create, in place of three.

**The owner's thread.** With the reads gone, the rate hardly moved. The owner's thread was 81% busy, half of that with
its own clients, and an outcome waited behind them. So owners now have event loops that serve no client. Last, a
transaction is sized and built when it is decided, and its receipts are given their zxids after the next one has left.

| also considered | why not |
|---|---|
| Keep subscribers in their node's group of keys. | One scan would do for two, but conflicts go by group, so every subscription would abort the node's writers or need a conflict key of its own. |
| List only subscriptions to numbers yet to come. | A subscription outlasts its node, and a parent that is created anew counts from zero again. |
| Put a flag on the parent for names that only look numbered. | An import would have to work it out, and the list of children already says. |
| Keep one versionstamp of the last revocation for each feed. | Sessions end all the time, so most groups would need a second round trip. |
| Have one conflict on the revocations, not one for each session. | It saves 40 bytes in 550, and any expiry would abort the group. |
| Give the owner links to the store of its own. | We built it, and it made 40,100 against 47,700 in single runs. The owner's thread then does the encoding. |

Smaller gains drown in this machine's noise. So for these the variant changed every 600 ms within one run, some fifteen
times each. None was kept.

| variant | rate, against no change |
|---|---|
| Decide the next group as late as possible, so that more join it. | +1% |
| Encode a large commit on the owner's thread. | +4% |
| Send it without waiting for [the pacer](packets.md). | +6% |
| Those three together. | -1% |
| Groups of at most 690 creates. | +17%, and in a second run +3%. It would be a ceiling on a slow network. |
| The same with the early encoding and sending. | +3% |
| Groups of at most 490. | -6% |
| Groups of at most half, or 36%, of what the owner holds. | -2%, -1% |

## Choice

A contended parent has one owner, on a thread of its own. It commits creates in groups, decides the next group while the
last commits, and reads nothing for each create. Warm clusters took turns, for 3 + 4 s a run. These are thousands of
sequential creates a second:

| commit | Signalbox | before the third step | ZooKeeper | times ZooKeeper |
|---|---|---|---|---|
| 12f9467 | 47.9, 51.6, 45.3 | 29.4, 30.4, 30.5 | 23.8, 29.2, 25.9 | 2.01, 1.77, 1.75 |
| a little later, under more load | 44.5, 47.6, 46.5 | 26.4, 27.9, 29.5 | 25.6, 28.1, 27.0 | 1.74, 1.70, 1.72 |
| 25ae4f6 | 47.7, 47.7, 53.7 | | 25.9, 27.1, 27.9 | 1.84, 1.76, 1.93 |

That **meets the goal of 1.5**. The figures for the whole machine were [taken separately](../architecture/goals.md). Pausing the owner
cost 456 ms and killing it 256, in one run each, at 1.001 attempts a commit.

No other workload lost anything that we could measure, in three turns each. Old against new, `hot-keys` made 201,000 to
241,000 against 215,000 to 231,000, and `pipeline` 199,000 to 255,000 against 239,000 to 271,000. A small `fleet` at
40,000 writes a second took 132 to 135 s of CPU against 130 to 135, and its latencies were all noise. On FoundationDB a
small storm gives right answers, with a pause too.

The limit is now the commit. There is one at a time, and each passes whole through eight threads, of which none is half
busy. Of a session's 95 ms, 45 go on the create, 19 on the delete, 10 on reading feeds, and 20 in the client and its
sockets.

## Wrong guesses

- We expected deciding ahead to give 55,000 a second.
- We took the owner's thread for the ceiling, when it was only 64 to 73% busy.
- We thought that reading was the one slow stage. Committing was as slow, and hid behind it.
- We thought that uneven groups cost much. Evening them out gave nothing.
- We believed the 17% for one run.
