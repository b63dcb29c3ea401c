# Testing the servers of 0.6

2027-01-10 · current

**Found by** a model, testing the servers. It had written none of their changes. It read each for holes, and then aimed real processes at those. The load average was 70 to 150 on 32 cores, so the times say little.

## What broke

### Fencing tokens went back after a rollback

We restored a backup, took a snapshot of the store's disk, served for ten seconds, and put the snapshot back. The lock's token fell from 0x300b07200640000 to 0x300b05bbef80000.

[The lead](../decisions/recovery/a-copy-leads-its-original.md) bred this. A cold start goes to the ceiling, or as far as the age of the store's last date allows. A copy now lies above its ceiling, and only servers wrote dates. So a store that no server had run on made no jump at all. A promoted standby without servers had the same fault.

| Option | Verdict |
|---|---|
| A tree without a date jumps to the lead of the day. | A second restore lies up to twenty minutes above that, and would make no jump meanwhile. |
| **The transaction that opens a copy dates the zxid at which it begins.** | Chosen. The rule for cold starts stays as it is, and the settlement of a loss does the same. The same steps now give 0x300b92200580000, and then 0x300b93aaec40000. |

An import had the fault from the start, for another reason. Only its first server named the tree, and a tree without a name has no ceiling. Now the import names it. The same steps gave 0x1c00300000 and then 0x9008c0000, and now give rising tokens. The tests are in `InterruptedRestoreTest` and `PromotionAndLossTest`.

A snapshot of a store that has never been served or loaded still makes no jump.

### A compressed client's close stalled its loop

A client sent 1.5 MB of compressed reads, and closed its half. Netty reads a socket to its end then, and `Translator` expanded all of it in one task: some 380 MB. A bystander on that loop lost its connection, and a new handshake got no answer in 5 s.

At the end of input a link now gets 6 MB at most, which is what a plain socket can hold. The rest is lost with the connection. The bystander's longest wait was then 0.3 s, against 0.2 s beside a plain client. A flood of compressed pings still made it wait 1.8 s, once. Its cause is not known. The test is in `TranslatorTest`.

### The first handshake after a cold start waited for luck

`RollbackTest` allows a second, and failed with 1.1 s. Over three seeds, 29 of 30 starts took 0.2 to 1.1 s, though the sign was settled in 10 ms. The tail had held a watermark back for the sign. The settlement is only a marker, which brings no watermark, and those who waited had asked already. So they went on when some chore happened to ask for a later version.

A tail that holds one back now asks every 50 ms. Twenty starts took 18 to 63 ms. We had first suspected the new list of jobs, since the waits were multiples of a tick.

### Deletes of watched nodes can overfill a store

[A third mark](../bugs/capacity/bug-a-crowd-of-sessions-outgrows-a-full-store.md#the-third-mark) has since bounded this. A store that is far past full takes a delete whose events need at most a quarter more than it frees. That counts the name of the node's group as freed, but [its subscribers now keep it](../decisions/watches/subscribers-beside-their-node.md). With paths of 8 kB and a watcher on each node, deleting them all adds 48% to the heap. With a short path it is some 100 bytes a node.

To count exactly would take one line. But such a store would then put off the deletes of watched nodes, and those are the locks that others wait for. `OverfullStoreTest.soDoThoseThatHaveAWatcherEach` is expected to fail.

### A spent watch of Go fired again

This has [since been fixed](../bugs/watches/bug-go-went-unmarked.md). `simulate --seed 5 --cut-over MOVE`, which `CutOverTest` runs, repeated an event after these fixes. The move has no part in it. The session's first connection ended before any reply, so no server had noted that its client is Go, and later a request came ahead of a list that looked full. [Another seed had shown the same](breaking-the-one-sync.md). The guide names that case, but the checker does not allow it. Later commits changed that seed's timing, so it passes now, but the fault stays. `WatchListTest.soDoesGoWhoseFirstConnectionEndedBeforeAnyReply` shows it without a seed, and is expected to fail. The same steps pass if the first connection has had a reply.

## What held

| What we did | Outcome |
|---|---|
| 26 Java clients set 62,132 watches on 0.5: up to 26 on a node's data and 20 on its children, with up to 900 kB of data, long ACLs, and missing or sequential nodes. A third of the nodes changed in the rolling upgrade, a third in the migration, and a third after it. The migrating server was killed 6.5 s after the confirmation, or paused for 25 s. | In both runs another server finished, and each watch got its event once, or none if none was due. |
| 46,120 such watches went by a planned move into a cluster of 0.5. That was upgraded and confirmed, and its standby was promoted before the migration had ended. | The same. A first run expected the name 0000000000, though a promotion raises the counters. That was our mistake. |
| `chaos --upgrade-to` from 0.5, with a rollback and a backup. | Every promise held, in 681,394 requests. |
| `chaos --keeper-clients --cut-seconds 2`, with drains, stalls, pauses and kills. | Every promise held. |
| Java, Go, C, Node.js and kazoo kept up to 3,000 watches behind a proxy that closed, reset, half closed or stalled after a random number of bytes. Servers were drained and killed. Two runs had 438 cuts. | None expired or missed a last change. Java got no event twice or out of order, and its persistent watch got all. Node.js hung in the first run, as its client does after a torn frame. The second tore none towards the clients, and three of them held. |
| Three listeners on slow links heard 450,001 sets at 3,000 a second, through 19 cuts, with 1.2 million events repeated. | None was missing or out of order. We did not check that a replay had folded its new changes. |
| 89,000 random requests against a model: Keeper's steps alone and in multis, its listings and pages, with ACLs, ephemerals, big data, a quota and a recursive watch. Beside them, 2,170 recursive removes raced with sequential creates. | Each answer, the events and the usage matched. No child was orphaned, and a standby had the same tree. |
| 400 of Keeper's handshakes, followed by damaged, cut or oversize frames. | The server served on. |
| Two forced promotions in a row, each old primary started again, a restore by 0.5, a restore of the oldest backup, and an export to ZooKeeper. | Tokens and names only rose. Each old primary stayed below its successor in those minutes. |
| A planned promotion was killed twelve times, 0 to 2.4 s after it had begun to stop the primary. | The next run lost nothing. A session kept its lock, and got the event that it was owed. Ten kills of forced promotions all came while they still looked for the primary. |
| 23 reproductions of the faults of 0.5. | 21 passed. Two could not run, since the first write to a new cluster of three nodes lost its connection. That was in the same minute, at a load of 150. Both passed later, as did four more such starts. The cause is not known. |

Paced herds were only read, and met only such crowds as these runs made. FoundationDB and TLS were not tried.

## The changed tests

| Test | Is it as strict? |
|---|---|
| `HttpServerTest` | It is stricter, since the deadline can no longer pass for an eviction. A test on real processes still sees the deadline close idle connections. |
| `RecoveryTest`, `RestoreOptionsTest` | Yes. They still assert exact numbers. |
| `CutOverTest` | Yes. Any of six seeds may show the missed event, but moves and promotions now run all six. |
| `Rig.textOf`, `RedirectionTest`, `TreeTest` | Yes. A subscriber that is left behind still fails them. |
| `BoundedWorkTest` | Yes for its assertions. It no longer runs on a store that abridges values. |
| `RemoveRecursiveTest`, `PagesTest` | Nearly. The bound of 50 kB is ten times the old one, but still tells a refusal from a read of a megabyte. The aborts are now certain, where they were luck. |
| The checker's order within a recursive remove, and `ClientPort` | Yes. The order is that of the server, and is allowed only at such a step's zxid. |
| `OverfullStoreTest` | **No.** It now counts groups that the store does not have, and so hid the fault above. The new test counts as the store does. |
