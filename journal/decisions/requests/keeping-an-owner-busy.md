# Keeping a storm's owner busy

2027-01-08 · current

## Problem

`bench storm` made 80,000 to 84,000 sequential creates a second on 32 quiet cores, of which 17 were idle. The owner's thread used 13 s of CPU in 24 s. [Cheaper writes](a-path-is-looked-up-once.md) changed nothing: 79,000 to 87,000.

The owner began a group's read only when the group before had been sent, and had nothing to do until the rows came. Meanwhile a thousand more creates gathered, so each group was about a megabyte, and each create waited for all of its group to be decided.

## Choice

A group needs two things of the one before: where its numbers begin, and that no plain create has taken a numbered name. The read needs neither. Its scan for names that are taken may begin at the last number that has been *sent*, since no version can show a later one.

So a group now reads as soon as 64 creates wait, and its `ReadTrip` is held until the one before has been sent. If that one turns out not to allow a follower, the held groups go back into the queue.
Up to 24 groups of up to 256 creates are under way. FoundationDB begins a dependent commit only when the earlier one has ended, so small groups would starve it. It keeps three, of any size (`Store.overlapsDependentCommits`).

In `DeepStormTest` a read takes 20 ms and a commit 30. Every create is now answered within 57 ms, where one took 71 before.

**It has not been timed on a quiet machine.** On six full cores of a crowded one, a storm of 1,900 sessions made 37,000 sequential creates a second, with no wrong answer, and the owner took about 6.5 µs for each create.
That would bound it near 140,000 sequential creates a second, beside the plain ones. This is the command to run:

    bin/measure signalbox --set server.loops=4 'storm --warmup-seconds 18 --seconds 6 --keep'

## Not built

| Option | Why not |
|---|---|
| The owner only gives out numbers, and each origin commits its own creates | Names must rise in commit order, so the commits would have to be chained across servers. |
| Another thread encodes the owner's transactions | That is a quarter of the owner's time, but the only other thread is the one that talks to the store for the whole server. |
| Forwarded creates share a receipt | Their origins must be able to find the outcome when the owner has died. |

## Wrong guess

We had put the storm's limit down to the owner's CPU, from [8.4 µs a create](a-plain-first-attempt.md#a-storm) on a crowded machine. More groups had gained nothing in virtual time, where deciding takes no time and so nothing waits for it.
