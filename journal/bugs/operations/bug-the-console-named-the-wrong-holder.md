# The console named the wrong holder, and called a slow cluster healthy

2027-01-09 · current

**Found by** a model, using the console of 0.5 in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| An evicted holder had a green "holds". | [The last fix](bug-the-console-said-what-it-did-not-know.md) looked for an empty password, but an eviction writes a withheld one. No test evicted anybody. | `SessionState.isEnding` knows both. The session's page is marked too. |
| A persistent `run-0000000000` beside a kazoo lock held it. A queue, or children named by the time, read as a lock. | Any name that ended in ten digits contended. | See below. |
| A cut-off server said "0 of 2 servers are serving". | Those that it could not ask counted as down. | It says that it does not know. With the store, it counts those that are "known to be serving". |
| "Healthy" beside writes of 1.6 s, and a banner that flipped. | The verdict went by redundancy alone, at one instant. | See below. |
| A limit delayed a batch for 2 s, and the p99 was 3.1 ms. | A limit's wait is left out of the latencies, so that it does not make a server look slow. Nothing else showed it. | Servers count those waits apart. A new page lists limits and bans. |
| With a server missing, a change "would notify nobody". `/zookeeper` was modified 57 years ago. | | Both say what is known. |

## Who contends

| Option | Verdict |
|---|---|
| Only ephemerals. | A worker's sequential ephemeral beside a kazoo lock would hold it. And a persistent `lock-` node, which blocks Curator for good, is just what an operator needs to see. |
| Only the names of known recipes. | Solr and most hand-written elections have names of their own. |
| **Known names if there are any, and otherwise sequential ephemerals, with a note that this is a guess.** | Chosen. |

A name is sequential only if the parent's counter has passed its number, which rules out times. Curator's leases are refused, since no node says how many are held.
The console, the archive and `lock evict` each had a copy of the rule for a contender's own path. All three now ask `LockOrder`.

## Health

With syncs of 400 ms on three nodes, the store was "fragile" in 7 looks of 12, and at 300 ms in 1 of 12. Each look was true: a node's durable round falls two periods behind, and catches up.

| Option | Verdict |
|---|---|
| Let a node be further behind before it counts. | It would flap at another speed, and rolling restarts rely on that bound. |
| Show the worst verdict of the last 30 s. | It would go on saying that a server is down after it is back. |
| **Remember only slowness and lag for 30 s, and say that they are of the last 30 s.** | Chosen. |

The verdict moved from the page's script into `HealthJudge`, where a test can give it a sequence of looks. It takes slowness from the p99, and from the median node's syncs, since an idle cluster has no p99.

**Tests.** `InspectorTest`, `HealthJudgeTest` and `ConsoleTest`.
