# Keeper's requests escaped a limit, and could not release a lock under one

2027-01-10 · current

**Who found it.** A model, reviewing 0.6.

**How it showed.** A subtree was limited to 10 writes and 10 kB a second. In 5 s, recursive listings of its parent read 15 to 27 MB of it, and 20 recursive removes deleted its 20,020 znodes.
And under a limit that was in debt, a session's try remove of its own ephemeral waited until it was disconnected.

**Cause.** A request was billed once, at the path that it names, and only a plain delete counted as a release. Both asked with a `default` or an `instanceof`, so the new requests compiled without anybody deciding.

**Fix.** `Reach` says how far below its path each request goes, and `OwnDeletes` which steps remove. Neither switch has a default.

- A request pays the limits below its path once its reply shows what it has reached, and must pass them while such requests are in debt there.
- A listing pays there for its bytes, and a read for each directory.
- A recursive remove goes alone, and pays a write for each node. Its subtree is counted just before it (`RemovalCount`).
- A try remove or a recursive remove of a session's own ephemeral is a release, if it will succeed.

| How to learn what a remove took | Verdict |
|---|---|
| The limit that the request names | ClickHouse names 1,000 for a subtree of six. |
| A count in its reply | It would change receipts, and the frames between servers. |
| **Count first, and only under a limit** | Chosen. It misses what others create in between, which they have paid for. |

**Cost.** Under a limit, a recursive remove reads its subtree twice.

**What a second model found in that fix.** At first every request from above had to pass the limits below. One team that was over its limit then got everybody hung up on who counted the root's descendants.

**Not done.** `top` still counts a recursive remove as one write, and a count of descendants pays one read.

**Test.** `KeeperLimitsTest`.
