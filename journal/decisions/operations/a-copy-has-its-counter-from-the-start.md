# A copy has its counter from the start

2027-01-10 · current

**The problem.** `tree cp` and `tree load` raised a parent's counter after its children, and guessed how far from their names. [That gave names out twice, and used counters up](../../bugs/operations/bug-copies-guessed-their-counters.md). A counter must be there before any client can take a name, must be the original's, and 0.5 and 0.6 must be able to replay whatever is done.

## When the copy gets it

| Option | Verdict |
|---|---|
| At the end, as before. | A producer got 172 of 230 names twice. A killed run leaves the counter low. |
| **At the start, and the children of later transactions add to it.** | Chosen. A copied queue of 25,000 jobs goes on at up to 50,000. |
| Close the parent with an ACL until the end. | A killed run leaves it closed, and a queue that is in use cannot be closed. |
| At the start, and a child that it includes does not add to it. | Built first, in 01dc8af6. It is exact, but [a cversion fell](../../bugs/operations/bug-a-copy-lowered-a-cversion.md). |

A cversion is twice the counter less the children, so no child can come without adding to the counter. Two cases stay exact. A transaction raises counters last, so a queue that comes in one has the original's. And a large directory that has never given out a name (`PlainDirectory`) gets no counter in advance. One of 25,000 random ids did end in a number below its counter, so a few such are put down to chance if they are as long as the other ids. A job that is mistaken so has its counter only at the end of the copy.

Batches run side by side, so two raises of one parent would add up. A raise therefore rewrites the parent's identity, on which each batch depends. To depend on the counter instead would let a busy producer starve it.

**Cost.** A copy skips at most one name for each child. `cp` lists a large directory twice if it has never lost a child.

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
- After a prefix that ends in a digit, names count if all of a parent's are under 100,000, or lie close together under a billion.
- The top of a dump is never refused, since no dump has its parent. If it is in doubt, the load warns and raises nothing.
- Scattered names count if all are under 2^31, and [are no times](../../bugs/operations/bug-a-load-took-scattered-jobs-for-ids.md).
- Anything else is taken for a time or an id.
