# Exactly once, by receipts

2027-01-04 · current, but [brief receipts are gone](write-path.md), and [first attempts share one](one-receipt-for-a-transaction.md)

## Problem

A commit can end with an unknown outcome, and a write can be forwarded to another server that then dies. The client must
still get its answer on the same connection, and the write must not happen twice.

## Options

None of these was timed. We compared them on what they need in order to be right. A session's *epoch* counts its
connections, and only the latest may act.

1. **Fence, then look,** as [the starting design](../architecture/starting-design.md) has it. After an unknown outcome, raise the epoch,
   and then read whether the session's sequence number moved. That tells *whether* the write happened, but not *what* it
   answered. So the server that decided the reply must still be alive, and one that was forwarded to need not be.
2. **Hang up.** The client knows what a lost connection means. But then every failover of the store drops thousands of
   connections.
3. **Store a receipt.** The transaction stores its replies under the session, with (epoch, sequence), and goes ahead
   only if that receipt is not there yet.

## Choice

We chose option 3. Any two attempts conflict on the receipt's key, so "when in doubt, send it again" is the whole
recovery protocol, for conflicts, unknown outcomes, dead servers and paused ones alike. At first the server always
answered from the receipt, in the scan that it needed anyway for the session's log, so the rare path and the common path
were the same code.

It costs about 130 bytes more in each write, and a refused write commits too. That is needed: if a retry could refuse
without committing, the first attempt might still land afterwards
(`ExactlyOnceTest.anAttemptThatIsStillInFlightCannotFollowItsRetrysRefusal`). It also means that a refusal is checked
for conflicts like any other outcome, so no write needs a fresh read version.

### Brief receipts

Later, [feeds](../watches/feeds.md) took away the scan that made the receipt free to read, and its bytes came to matter. [One pair
of machines](packets.md#bytes) limits a Raft log, and receipts were 125 of some 700 bytes that a write put there.
Replies must be in the store only if whoever decided them may not be the one to send them. So a first attempt, on the
server that holds the connection, writes only (epoch, sequence), and that server keeps the replies. Every other attempt
writes them all. There is at most one brief attempt, so a brief receipt can only be that one's. The price is that there
are now two paths.

### Decisions that never wait

A request's reads depend on each other: a sequential name needs the parent's counter, and big data need their length.
Chaining callbacks would have buried ZooKeeper's order of checks. So a decision is a plain function of what has been
read so far (`ReadView`). Whatever has not been read yet looks empty, and counts as a miss. A result with misses is
thrown away, all that was missed is read in one batch, and the function runs again.

Stopping at the first miss would have been simpler to explain, but a multi of 1,000 sequential creates would take 1,000
round trips. Going on blindly takes two. The price is that such a request is decided twice.

## Wrong guesses

We asked for the rest of a scan that had come back short only when the decision reached it. So a multi of 10,000
deletes, over a store with short pages, took a round trip for each step. [The comparison with
ZooKeeper](../testing/comparing-with-zookeeper.md) found that.
