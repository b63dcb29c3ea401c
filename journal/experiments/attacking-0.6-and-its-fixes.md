# Attacking 0.6, and then its fixes

2027-01-10 · current

Three models tested 0.6 on real processes: at its limits, with stock clients, and as an operator. Each later fix was then attacked by a model that had not written it. They shared one machine, so only answers and order count here, and no times. Each find has its own entry under bugs/, or a line in the README.

**Every attack on a fix found something.** Of the finds against the first fixes, a dozen were new since 0.6. Most came from a guard that asked for too little evidence: a copy was given up for ever, a distant store passed for a busy one, and honest calls were refused for memory that others held.

## What held

No acknowledged write was lost by a server or a store.

| What ran | Checked |
|---|---|
| A full store with limits and bans, combined nodes with TLS, a lost zone, an overload with TLS | 2.2 million replies |
| Mixed watches on the same paths, slow readers, kills and drains | 1.7 million replies and 14 million events. None of 231,156 refused calls took effect. |
| Quotas under pipelines and faults | 633 refusals, each true at its own zxid |
| Java, Curator, kazoo, Node.js, Go and C with Kerberos and TLS, beside limits, bans, drains and renewed certificates | 22,000 creates, and a mutex with one holder in 1,586 turns |
| Five forced promotions in a chain, the runbooks for a lost region and a lost zone, growth from one node to five | Each tree and each acknowledged write |
| Random faults of a store beside nodes of 0.6 | 26 of 27 rounds were clean. In the other, a copied disk and a wiped one made it declare a possible loss. |
| FoundationDB beside a server of 0.6, under 18 faults | 19,537 requests, with deadlines excused |

## Leads

These come from reading, unless they say otherwise.

**Serving**

- Seen: a page and a multi read show an abandoned place in a Curator lock at once, where `getChildren` waits. Stock Curator sends neither.
- A pong may vouch for watches that are behind, while a session waits for its turn to restore them. The checker does not test that.
- A close or a login behind a refused call ends the connection, and the delete of a session's own lock is refused like any call.
- Frozen listeners count as stalled for as long as they stay, and so slow the backlogs of healthy ones.
- A drain waits 1 s for a first step of SASL. kazoo with a slow KDC takes longer, and would stop for good.
- A limit's hang-up ends ClickHouse's session, since it never resumes.
- Node.js and a resumed Go client have a queue of 64 kB, which may cap them on a long link. Nobody has measured it.
- `Tariff.below` builds a map for each step of a multi, on the serving loop. A recursive remove is free if its connection ends before the answer.

**Tools**

- `--counter-margin 0` also turns off the jump of versions, so a conditional write with a lost version can succeed.
- A forced promotion skips twice as many names as it prints. One that is killed after its decision keeps its first estimate of the loss.
- `restore --archive --path X --to Y` replays X's whole parent into memory if X ends in ten digits.
- `inspect lock --archive`, and `export` after a restore, can still take ids for places in a queue.
- Seen: an old primary's backup from before its stop shuts out its successor's. Untried: add the backup of a branch that forked from the newest one's by a promotion, and exempt that one from `--keep`.

**Kubernetes**

- Evictions do not wait for `minReadySeconds`, so three drained machines can move all servers within Java's cache of names. A Service for each server would end that, and Go's need for every name to resolve.
- With a certificate that outlives an uninstall, an install at once gives the old, held store pods new servers.

**FoundationDB**

- A server's one tail gets 80 kB a trip, and every heartbeat waits for it.
- A huge multi's counts take 16 trips in a row. Past 300 ms a trip, its outcome becomes unknown.
- Seen: after the loss of a whole rack on one core, no live session was lost on quiet cores, but the cleanup was not over at T + 80 s. On shared cores one session was lost.

## Not tried

A current ClickHouse server, C with SASL or TLS, long round trips to clients, `fdbrestore`, interrupted exports, and anything at full size.
