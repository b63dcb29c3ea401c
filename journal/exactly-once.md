# Exactly once, by receipts

**The problem.** A commit can end as "unknown", and a write can be sent to another server that then
dies. The client must get its answer on the same connection, and the write must not happen twice.

**Options.** None of these was timed: they were compared on what they need to be right.

1. *Fence, then look* (the starting design). After an unknown outcome raise the session's epoch, then
   read whether its sequence moved. That tells *whether* the write happened, but not *what* it
   answered. The server that decided the reply must still be alive, which an owner need not be.
2. *Hang up.* The client knows what a lost connection means. But then every store failover drops
   thousands of connections.
3. *A receipt.* The transaction stores its replies under the session, with (epoch, sequence), and goes
   ahead only if that receipt is not there yet.

**Chosen: 3.** Any two attempts conflict on the receipt's key, so "when in doubt, send it again" is the
whole recovery protocol, for conflicts, unknown outcomes, dead owners and paused ones alike. The server
always answers from the receipt, in the scan that it needs anyway for the session's log. So the rare
path and the common path are the same code.

**What it costs.** About 130 bytes more in each write. And a refused write commits too. That is needed:
if a retry could refuse without committing, the first attempt might still land afterwards
(`ExactlyOnceTest.anAttemptThatIsStillInFlightCannotFollowItsRetrysRefusal`). It also means that a
refusal is checked for conflicts like any outcome, so no write needs a fresh version.

## Brief receipts

Later, [feeds](feeds.md) took away the scan that made the receipt free to read, and its bytes came to matter:
[one pair of machines](bytes-between-two-machines.md) limits a lane, and receipts were 125 of some 700 bytes a
write in the log. Replies must be in the store only if whoever decided them may not be the one to send them. So
an order's first attempt, at its origin, writes only (epoch, sequence), and the origin keeps the replies. Every
other attempt writes them all. There is at most one brief attempt, so a brief receipt can only be that one's.

## Decisions that never wait

A request's reads depend on each other: a sequential name needs the parent's counter, big data need
their length. Chaining callbacks would have buried ZooKeeper's order of checks. So a decision is a
plain function of a `Snapshot`, in which whatever has not been read yet looks empty and counts as a
miss. A result with misses is thrown away, all that was missed is read in one batch, and the function
runs again.

Throwing at the first miss would have been simpler to explain, but a multi of 1,000 sequential creates
would take 1,000 round trips. Going on blindly takes two. The price is that such a request is decided
twice.

**What failed.** A scan that came back short was asked for again only when the decision reached it. A
multi of 10,000 deletes, over a store with short pages, took a round trip for each step. The
differential test found that.
