# A move after a cold start loses a listener's shared events

2027-01-10 · current

**Who found it.** A model, trying a stricter checker on fresh seeds: one of 40 with `--cut-over PROMOTION`.

**How it showed.** A Go client lost its connection as two zones went down, and the standby was promoted before it was back. Its next two connections ended before it had an event. On the third it silently got none of its events from before the promotion.

**Cause.** A session that has had no heartbeat since the store started cold has a *limit*: a client that has seen a later zxid must not resume. `WatchLoad` copied its watches, but started it like an imported one. That puts the limit in the heartbeat's field for what the client has received, and `SessionAttach` took it at its word. So the shared feed was trimmed past the client's events, and the replay saw no gap.

**The same mistake elsewhere.** Each of these failed in a test.

- A session that is moved twice before its client is back has a limit too, and lost its events in the same way, with no cold start.
- Such a session also lost its epoch, so its first handshake was never suspect. A write behind a handshake that its client had abandoned before the move could land after a newer one.
- And it lost its first epoch, for good. A Go client whose list came after its subscription had gone then missed events in silence, where any other is told that it has expired.

**Fix.** A heartbeat can have several rows, each named for an epoch, and readers took the highest zxid among them. `LimitedSessions` writes two. The row of epoch 0 has the limit. The row of the session's last connection has what the client has received, and its name keeps the epoch. No connection ever has epoch 0, so that row now counts only for the limit. The first attach, and any further move, go by the state that the session would have had without a limit. That attach removes the limit's row as it would any older one.

| Other option | Why not |
|---|---|
| Take nothing from a loaded heartbeat. | An idle listener's last reply is older than what the old store has rightly trimmed. We loaded a zero to try it, and the listener's connection was closed at its list. |
| Keep `received` in the shared row, beside the limit's row. | We built this first. The events came, but the epochs were still lost. |
| Leave the true epoch in the session's state, and the limit in the row alone. | It is simpler, but a server of 0.6.0 looks for a limit only in epoch 0. It would resume a client that has seen a lost history. |
| A new field. | It would have to wait for `upgrade --confirm`. |

**Cost.** One more row for each such session, until its client is back. A plain write pays nothing, and no bytes have a new layout.

**What is left.** By reading, servers and commands of 0.6.0 take the higher of the two rows, which is the limit. So they enforce it as before, and keep the bug. The fix needs this version both in the command that loads and in the new cluster's servers.

**Tests.** `MovedWatchTest.evenIfItWasAwaySinceAColdStart` and the three after it, which also run for a promotion, and `ColdMoveTest`.
