# A full store refuses only what grows

2027-01-05 · current

Some small growth has since been given [a reserve](a-full-store-still-coordinates.md).

## Problem

An independent check of `c05ab9a` put every replica of a store with 768 MB heaps into a crash loop, once with 701 creates of 1 MB and once
with 21,200 watches on paths of 8 kB. Those figures were given to us. The store now has a high-water mark, past which it takes only
transactions that are marked essential. The layer had to decide which those are. It puts many sessions' requests into one transaction,
so a refused create could take a lock's release down with it.

## Options

These were weighed on paper, and only the choices were built.

| question | option | why, or why not |
|---|---|---|
| Which are essential? | Each kind of work says so. | Whoever adds a kind of cleanup and forgets gets a full store that can never be emptied. |
| | **All that add no client's data.** | One place, `Nodes.write`, sees every create and set, those of an import included. |
| What of a shared transaction? | Keep growing requests apart from the others. | A lock's creates and deletes would no longer share one, which costs throughput all the time. |
| | Answer the refused requests from memory. | An earlier attempt with an unknown outcome may still commit, after its client was told no. |
| | **Decide it again, with the growing requests failing.** | The refusals go into ordinary receipts, so each request still has exactly one outcome. |
| What of watches? | Let the store refuse subscriptions. | A reconnect rewrites them, and a session would have to take back one that it had counted on. |
| | **Refuse new ones in the server, while an alarm is raised.** | The alarm is up to 250 ms late. |

## Choice

A refused transaction costs one more attempt, and a store with room costs nothing but a flag. Each server offers the store a tiny
transaction that is not essential four times a second, so the alarm is raised and cleared even where no client writes.

New sessions are essential, because an operator needs one to delete anything. Each may have a dozen watches, so that those who wait for a
lock still hear of it. A set is allowed only if it more than halves the data, since the store keeps the old value for
five seconds and logs the new one. The error is `QUOTAEXCEEDED`, which is the only one of ZooKeeper's that means "no room".

## Wrong guesses

We first meant to refuse new sessions too, until we asked how anybody would then delete.

Our first version let any shorter set through, so a client could write a megabyte a million times, a byte less each time. It also let a read
between two deletes put its reply into an essential receipt. We found both by reading, and a test now has them.
