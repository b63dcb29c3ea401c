# On a lone node's old disk, a client kept a session whose lock was gone

2027-01-09 · replaced in part by [A store that was set back needed an option](bug-a-set-back-store-needed-an-option.md)

**Found by** a model, reading the guides' limits.

**How it showed.** A client took a lock after a copy of the store's directory had been made. The node was started on that copy. Once its zxids had caught up, the client resumed, and believed in its lock. [Our first fix](bug-a-session-outlives-lost-history.md) needed the operator to say so.

**Cause.** The store gives the lost versions out again, so the client's zxid looked like any other.

**Fix.** An only voter begins each term by committing where its log ended (`Restart`). A lease ends there: no client is shown a later zxid until its session has a later heartbeat. So a handshake with a zxid after a restart, and a heartbeat before it, proves a lost history, however short. No healthy run can make one.
And if the [crash mark](../../decisions/store/a-crash-is-a-pause.md) has more than the disk, the node reports a loss as after a force. Names then jump and locks wait, with no command.

A model broke that with a copy in another folder, since we had let a node drop its own mark if the old folder was gone. The mark now counts wherever the disk lies, and is not lowered until the loss is in the log. Other nodes leave the newest 64 marks alone.

We rejected taking every start without a mark for a loss, which would end all sessions at each reboot. Nor does one client's proof begin a branch for all, since any client could forge it.

**Cost.** After a lone node's restart, each connection's first reply waits for a heartbeat. The check needs the format of 0.5, since servers of 0.4 do not end their leases there. Seven restarts are kept.

## What stays

After a reboot or on another machine, nothing shows that the disk is old, so names repeat without `reopen --set-back`.

`fdbrestore` leaves no such sign. Take two runs that are the same up to a state S. In one, a client then reads, and all servers die. In the other it takes a lock and reads, the servers are stopped, and S is put back. The keys are the same, and so is the handshake, since a read's zxid is the store's version. The first must keep its session, and the second must not.
So either every read's zxid must first be committed, or a read must show an older zxid than it read at. The first doubles a read's trips. The second breaks the replay of watches, which goes by that zxid. [The lease](../../decisions/sessions/a-lease-in-versions.md) bounds the doubt to T/3 + 1.5 s after S.
FoundationDB may record its restores among its system keys, which would be a third way. We had no `fdbrestore` with which to try that.
A second model challenged the claim that the handshakes must be the same: a read's zxid has spare low bits, which could count the session's writes. The store would then need that count, also for writes that share a receipt, and a write's own zxid would need a check of its own. That is a fix left to try.

**Tests.** `LoneOldDiskTest`, and `SetBackStoreTest`, which has the open case too.
