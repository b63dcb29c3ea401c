# The bugs of 0.4, and where each stands

2027-01-09 · current, and added to as bugs are found

Models that had written none of the code tested the released 0.4, each on one part. Its core held: no write was lost, and no reply or event was wrong, in 3.6 million replies under kills, pauses, cuts and old disks.
Nearly all that lost data was in the tools that an operator needs on the worst day. Most of it had one of five causes.

| Cause | The rule that replaces it |
|---|---|
| A copy was trusted without being compared. | `promote` compares the trees before it stops the primary. |
| Silence was taken for death. | A store is stopped before it is moved. Where nothing can be stopped, an observation has an age. |
| Descent was guessed from dates and from the size of a zxid. | Whatever forks the history begins a branch. |
| A server guessed what a client had received. | A guess may delay, repeat or hang up. It never drops an event. |
| A server waited in silence while a session ran out. | It hangs up while the session has time to move. |

Each bug that is fixed has [an entry of its own](README.md#the-bugs-of-version-04), which also says what is left of it.

## A second look at the core

Another model then tried what the first had left out: lost power with torn writes, damaged files, cut zones, 15 joins, 9 removals and 6 changes of the copies. Over 229,000 writes, 610,160 replies and 1.3 million events showed no loss and no wrong reply.
It found [a quota that miscounted](bug-a-new-quota-missed-its-own-transaction.md), and four of the store's faults below.

## Attempts to break the fixes

| Fixes | What a new model found |
|---|---|
| Backups, restores and moves | Seven faults. In the worst, a planned move skipped its checks when another store answered at the old one's address, and two clusters gave out one lock. |
| Sessions | Five faults, two of them new: kazoo lost sessions in an outage beside a dead server, and in a batch that it read slowly. |
| The standby, the archive and undo | It only read them, and ran nothing. Its leads are below. |
| The store, the import, quotas and containers | None has tried yet. |

Each fix's entry says which of those are mended.

The released 0.4's own `chaos` took a cluster forward, back, forward again and through the confirmation, with the fixes as they were before those attempts. Every promise held over 631,589 requests and 31 faults, in one run on crowded cores. What the fixes cost in speed has not been measured.

**Leads,** from reading only:

- An undo may bring back a consumed job, if that was set after the moment and made again with its latest data. It may also bring back a lease that was made again and has ended.
- `standby --off` on an old primary may take back the stop of a `promote` that was killed, after a forced one has made the standby serve.

**Left over from the fixes,** with no test yet:

- After a server's crash, Go or Node.js that sends no list of watches for T can get an event for a watch that it never had: that of a `getData` which found no node. That is new, and comes from firing unlisted watches in place of letting a reply pass them. It was seen once.
- A forced promotion allows for 4.6 million names in a storm of creates that begins after the link is cut.
- A wrong clock that the archiver shares with a server still spoils the archive's times.
- A second `restore --overwrite` undoes what clients have set since the first, and the runbook's copy from a backup starts counters again.
- On FoundationDB, a true neighbour that arrives after the standby still blocks its promotion.

## Not reached

No fix has been tried for these. Each was shown on real processes, unless it says "by reading". The causes are from reading.

| What happens | Cause |
|---|---|
| One multi exhausts a server's heap, under many persistent watches or with `auth` ACLs of a long name. | What it writes is built whole, and measured afterwards. |
| A stranger's refused multi of hard limits freezes a serving loop, and live clients lose their locks. | `QuotaRights.want` walks the subtree for each step, before any right is checked. |
| Concurrent writers pass a hard quota. | They do not conflict on its usage. |
| By reading: an abandoned handshake's writes can land late, damage can gather unseen on every copy, and a loaded TTL node can go early. | The session is opened all the same; files are checked only when read; the source's clocks are trusted. |
| Replacing a dead node of six makes a store that is three quarters full refuse writes for the whole copy. | `Planner` makes the replica sets afresh, so a healthy node swaps its whole share at once. |
| A fourth zone gets next to no data, and two old nodes get half as much again. | `Planner` fills the sets greedily, and uses the old zones up first. |
| `status` lets a node be stopped beside a hung or nearly full disk. An emptied store stays full beside a hung one. | It goes by the round that a voter has received, and any node's old report of a full memory counts. |
| A voter with little memory stops all writes for 14 s when it leads. | The leader judges the order log by its own bound. |
| `certificates --renew` without the authorities makes new ones, and the next restart locks all clients out. | A missing folder means a first run. |
| A store node cannot go back to 0.3 once the tree has grown. `deleteall` cannot empty a full store. `import --incomplete` refuses a zeroed log. | 0.3 needs more memory; ZooKeeper's shell takes no long list; `LogFile` ignores the option at the header. |
| On FoundationDB, large writes keep dead clients' locks until T + 14 s, and sets can fill the store for good. | A busy writer never asks for a read version, and so escapes the throttle; nothing sweeps the records of counts. |
| A client's certificate passes for a node's if its authority is a renewed or intermediate one of the cluster's. | The guard compares certificates, not keys. |
| By reading: whoever reads an imported session's ephemeral can take that session. A stranger can use up a user's limit, fill the store with watches, or rotate the audit log away. | Its password follows from its id; limits go by the name alone, and by session. |
| Telegraf drops all of `mntr`. It also counts a store node as out once all the first nodes have been replaced. | Our own lines lack `zk_`; only the seeds are asked. |
| The console and `inspect sessions` leave a paused server's clients out without a word, and call a held semaphore free. | Not traced. |
