# A queued handshake kept a dead client's lock

2027-01-05 · current

**How it showed.** A lock's holder sent a handshake to a server with a backlog, and died. Its lock lasted until T + 7 to 11 s.

**Cause.** An attach is a heartbeat, and counted from its commit however long it had waited.

**Fix.** Its lease now counts from its arrival, or up to 1.5 s later if its answer needs that, leaving out a wait for the store to come back. The heartbeat [carries that date](bug-late-heartbeat-keeps-a-lock.md).
The date must not undercut a heartbeat on which the previous connection was still answering, so the attach depends on that key. A busy previous connection could abort it for ever, so after two conflicts it goes undated.

A resuming handshake whose client has hung up now counts as a heartbeat too, if it is under 1.5 s old, and moves nothing. A client with twenty addresses gives each only T/20.

**Cost.** A handshake that has waited for T/3 + 3 s is closed unanswered, since its answer would promise more than its date allows. One that races its session's last heartbeat takes a second commit, or a third if that connection is still busy.

**Attempts to break it.** With syncs of 500 ms, a client that died just after its handshake kept its lock until T + 6.2 s. The handshake took its 1.5 s whether it needed them or not, and lost its date at its first conflict, which its own last ping caused.
`HeartbeatDateTest.aClientThatDiesAfterItsHandshakeOnSlowDisksLosesItsLockInTime` shows both mended.

**Still open.** On real processes no lock was late with writes of 1.2 s. With writes of 1.5 s, 5 of 30 were, by up to 1.1 s. We think that those handshakes took several commits, so that an answer needed a later date than the cleanup
leaves room for. Refusing them would cost live clients their sessions. `HeartbeatDateTest.evenIfACommitTakesOverASecondAndAHalf` is expected to fail.

**Tests.** In `AbsenceTest`: `aDeadClientsHandshakeThatIsHeldUpCountsFromItsArrival`, `aHandshakeThatIsHeldUpDoesNotShortenTheLeaseOfTheConnectionBeforeIt` and `aClientThatGivesUpOnEveryHandshakeKeepsItsSession`.
