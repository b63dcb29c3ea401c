# A server was ready beside a dead shard

2027-01-09 · current

The guide admitted it. With every copy of a shard of nodes down, FoundationDB still commits. Requests for those nodes waited, and `/ready` stayed green.

**Cause.** Neither a tick nor the probe behind `/ready` reads a node.

**Fix.** The adapter repeats a query that has timed out, until it works (`DeadShards`). While that fails beside fresh versions, the server is not ready. To go by clients' reads alone would turn green as soon as a balancer had sent them away.
The requests still wait: any answer would be a guess.

**Cost.** It takes about ten seconds, and only a server that was asked for such a node knows. If all were, a balancer has none left, though most of the tree could be served.

**Test.** `FoundationDbPartialOutageTest.aServerIsNotReadyUntilANodeThatItWasAskedForCanBeRead`.
