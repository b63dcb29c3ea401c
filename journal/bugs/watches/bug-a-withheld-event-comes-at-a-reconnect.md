# A withheld event comes at the next reconnect, behind reads that showed its change

2027-01-10 · current

**Its zxid is mended, and its lateness stays.** A model, [checking a record of clients](../../experiments/checking-a-record-of-0-6-1.md), followed up an excuse in an earlier tester's checker.

**How it shows.** A client watches a missing znode. Its owner creates that with a closed ACL, and then opens it. The event is withheld, which is said to use the watch up, and the client reads the znode.
At its next reconnect it gets `CREATED` with the znode's czxid, which is below the zxids of its replies. That breaks *ordered* and *event-first*, whose exceptions cover only a late login or list.
[The script](../../experiments/checking-a-record-of-0-6-1/withheld.sh) showed it three times of three with the stock Java client, and never with an open ACL.

The record had a second form. A data watch that a withheld event had used up was listed behind requests, as by Go, and got a later change's event after later replies.

**The cause,** by reading. The client still holds the watch, and lists it. `SetWatchesHandler.missed` infers `CREATED` for any existing znode that is listed as missing, and `accept` arms the watch from just before that zxid.
ZooKeeper was not run. It has the same rule, but its inferred event has no zxid.

**The fix.** If the czxid is not above the client's zxid, the event has the zxid of the look, as an inferred `DELETED` has. So zxids do not fall.
By reading, the second form has gone with [another fix](bug-a-read-ahead-of-a-login-loses-an-event.md): a hidden change no longer spends a watch of Go or Node.js.

**What stays.** The read still comes first. The change may not be told when it is made, and opening an ACL fires no watch, so the choice is between this late event and none. A client that waits for the znode would then wait for ever.

**The tests.** `WithheldCreationTest`, whose second is expected to fail.
