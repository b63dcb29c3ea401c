# A refused multi ended ClickHouse's session

2027-01-10 · current

**Who found it.** A model that tried ClickHouse, with one insert of 95,000 rows into a KeeperMap.

**How it showed.** The multi was too large. ClickHouse said "Response length doesn't match", and ended its session. A full store did the same.

**Cause.** Such a refusal was [both in the reply's header and among its steps](../../experiments/breaking-the-features-together.md). ClickHouse reads no body behind an error, and checks that it has read the whole frame.

**Options.** No one form suits every client.

| form | fault |
|---|---|
| The header alone | [The C library aborts.](bug-a-refused-multi-killed-the-c-client.md) |
| The steps alone, as ZooKeeper reports a step's error | kazoo's queue takes the multi for done, and loses jobs. |
| Both | The above. |
| Both, unless the handshake allows a read-only server, as ClickHouse's does | So may kazoo's, whose queue would then lose jobs again. |
| **Both for a client that may be kazoo, and otherwise the steps alone** | Chosen. |

kazoo's frames are those of Java and C, so it can only be ruled out. A short handshake does that, and old releases of ClickHouse send one. Newer ones begin each session by reading `/keeper/feature_flags` or `/keeper/api_version`.
Only a session's first request counts, logins aside. A kazoo program whose first request is that read gets ZooKeeper's form.

**On real processes,** each client sent a multi to a full store, and then a read.

| client | 0.5 | now |
|---|---|---|
| ClickHouse 26.7, embedded | "Connection loss" | "System error" |
| kazoo 2.8, `LockingQueue.put_all` | It raises `SystemZookeeperError`. | The same |
| Java 3.9.6, C 3.8 and Node.js | A system error, and the read is answered. | The same |
| Go | An unknown error, and the read is answered. | The same |

We did not run a ClickHouse with the short handshake. By its source it reads a reply in the same way.

**Tests.** `TooLargeTest.clickHouseIsToldSoInTheStepsAlone`, and the test after it. The tests' client checks the form of every refused multi.
