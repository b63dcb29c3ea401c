# A copy has its counter from the start

2027-01-10 · current

**The problem.** `tree cp` and `tree load` raised a parent's counter after its children, and guessed how far from their names. [That gave names out twice, and used counters up](../../bugs/operations/bug-copies-guessed-their-counters.md). A counter must be there before any client can take a name, must be the original's, and 0.5 and 0.6 must be able to replay whatever is done.

## When the copy gets it

| Option | Verdict |
|---|---|
| At the end, as before. | A producer got 172 of 230 names twice. A killed run leaves the counter low. |
| At the start, and the children add to it. | Safe, but a copy of 25,000 children goes on at 50,000, and each copy of a copy adds as much again. |
| Close the parent with an ACL until the end. | A killed run leaves it closed, and a queue that is in use cannot be closed. |
| **At the start, and a child that it includes does not add to it.** | Chosen. |

The transaction that creates such children takes them off the counter again, so no committed counter falls. The change stream has that as a raise by a negative number, which every release applies as it stands. Once a client has created a child, the counter is no longer the original's, and the rest of the children count as usual. That needs no record of progress, so a second run ends at the same counter.

Two traps. A sequential create takes an untouched counter to mean that its name is free, so the transaction still writes that key. And batches run side by side, so two raises of one parent would add up. A raise therefore rewrites the parent's identity, on which each batch depends. To depend on the counter instead would let a busy producer starve it.

**Cost.** A cversion is twice the counter less the children. So that of a copy falls, by one for each child, until it is the original's. The original itself is known by its ctime, and its cversion keeps rising if a dump is loaded back into it. `history` of 0.6 lists the negative raises as skips.

## A queue that grows while it is read

| Option | Verdict |
|---|---|
| Raise the counter past each numbered child, as before. | It is a guess, and comes too late for a producer. |
| Read the counter again after the children. | The parent's line has been written by then. A second line would be a new format. |
| **Pass over the sequential children that came after the parent was read.** | Chosen. A walk may miss what comes meanwhile anyway. |

A child is passed over only if its czxid is above the parent's pzxid, and the counter has passed its number between the two reads. So a quiet tree loses nothing, even with a wrong imported pzxid.

## A dump without a counter

Only here is there anything to guess, and `DumpCounters` does it before any change.

- A line's `nextSequence` stands. It is raised only over children that follow closely on it: 1,000 names, and ten more for each such child. An edited dump has those, and so has one that 0.6 took of a busy queue.
- Without one, a name may be sequential if it ends in exactly ten digits with a leading zero, or follows its sibling by one. It is covered if that skips under 100,000 names. Otherwise the load is refused, and prints the line to add.
- Anything else is taken for a time or an id. A lone job with a number over a billion is the one case that this gets wrong, and a line for its parent mends that.
