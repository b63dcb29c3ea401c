# ClickHouse could not read tables that it had read on 0.5

2027-01-10 · current

**Who found it.** A model, testing the clients of 0.6.

**How it showed.** A query of a KeeperMap with 60,000 small rows ended ClickHouse's session at each try. One of 200 rows of 200 kB got `BADARGUMENTS`. Both began when the upgrade was confirmed.

**Cause.** The flags offered the multi read. ClickHouse then sends one request where it had pipelined, and does not split it by bytes. The first passed `server.max-request-bytes`, and the second the 16 MB of a reply.

| Option | Verdict |
|---|---|
| Larger limits | They only move the edge. A block has some 65,000 rows, each of up to a megabyte. No budget holds that, and no version lasts while it is read. |
| Answer in pieces, at several versions | ClickHouse counts on one state. |
| Refuse, and keep the connection | It saves the session, but not the query. |
| **Do not offer it** | Chosen. ClickHouse pipelines single reads, as on 0.5. |

**Fix.** The flags leave out the multi read and its watches, and `api_version` is 1. The request is still served, and `clickhouse.multi-read` offers it.

**Cost.** By ClickHouse's source and messages, replicated refreshable views and transactions refuse to work without the flag, so whoever has begun to use them on 0.6.0 must set it. Neither was run.
A query of 20,000 small rows took 261 to 484 ms, with a median of 334, against 152 to 256 and 200 with the multi read. Those are nine queries each, on three cores of a busy machine.
Clients that read only `api_version` lose check not exists too.

**Tests.** `ChdbTest.byDefaultItReadsTablesOfManyRowsAndOfLargeOnes`, and `KeeperTest.theMultiReadIsOfferedOnlyIfTheOperatorAsks`.
