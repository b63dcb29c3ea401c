# A close behind a call was dropped

2027-01-09 · current

**Who found it.** Two models, one trying ZooKeeper's own bug reports against 0.4 and one testing its writes.

**How it showed.** A client sent `closeSession` behind an unanswered call, and closed its socket without waiting. Its locks then stayed for the whole timeout. The stock C client does that, and left 57 of 60. ZooKeeper left none.

**Cause.** A close began only in its turn, and the end of the link dropped every call that waited. A retiring connection dropped it too. Below that, a link whose write met a reset closed its socket with the peer's last frames unread.

**Options.**

| option | fault |
|---|---|
| End the session as soon as the link ends. | A last write ahead of the close, such as "done", would usually be lost, where ZooKeeper carries it out. |
| Serve all calls ahead of the close first. | A long batch would keep the lock for minutes. |
| **Serve them for a second, and then end the session.** | Chosen. |

**The fix.** `Connection` notes a close by its header as it arrives, so it does not matter whether it is ever decoded. From then on every end of the connection ends the session, under that connection's epoch, which spares a session that has moved. A drain waits for that commit.
A link whose write fails ends only its output, and reads on to the end of its input.

**A failed attempt.** At first the session went on with its batch beside its own end. Each write aborted that, and the lock stayed.

**Cost.** Calls that a second does not suffice for have no effect, as before. A server that crashes or has lost the store still leaves the session to expire.

**Tests.** `ArrivedCloseTest`, in which all but the moved session failed before, and `NettyNetworkTest.whatCameBeforeAResetArrivesThoughAWriteFailsFirst`.
