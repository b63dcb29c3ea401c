# Trying to break the fixes of 0.6

2027-01-10 · current

**The problem.** Most fixes of the release before bred a new bug that virtual time did not show. So a model that had written none of these read each for its assumptions, and broke those on real processes.
Each row is one run on four cores of a crowded machine, so the times show only that nothing hung.

## What did not hold

- [A move forgot a cold start](../bugs/migration/bug-a-move-forgot-a-cold-start.md): tokens went back. Each of the two changes held by itself, and they had been written side by side.
- After a move, an archiver on the new store and then `reopen`, the old store's archiver rightly refuses that directory. But it says that writes were lost "after zxid 0x0", since it knew only how to place an ancestor of the store's branch. It now names the cause.
- Of 200 HTTP requests that were pipelined at once, 52 were answered before the connection was closed. 0.5 answered all. We left that too.

## What held

The *fleet* is 29 or 43 stock Java clients with ephemerals, and with one-shot, persistent and recursive watches. Half sit behind a proxy that swallows the server's frames and then refuses, so they are owed events. Each client's record is compared with the writer's.

| The promise | What was done | Outcome |
|---|---|---|
| A planned move or promotion is one more reconnect. | The fleet went through one move, two in a row with and without service between, `reopen`, a killed backup and a killed restore, and two promotions. It also moved from and to a cluster of 0.5, and after a cold start. | Nobody expired, and no event was lost or wrong. |
| | The same after 22,000 changes and 560,000 events, with a killed server for the move | The same |
| A move that 0.5 wrote is incomplete. | This was the control. | Six one-shot watchers got a later change's event. |
| The archive has each change, or owns up to a gap. | Two moves, with no archiver between them or one that was killed at its start | It noted the gaps, and refused to show a tree that it could not know. |
| An ordinary cold start expires nobody and forks nothing. | Nine under the fleet, with an archiver and a standby. Seven more across the upgrade from 0.5. | No expiry, no exit and no skipped name. The archive had each start's write, and the standby was promoted. |
| No snapshot sets a token back. | Two rollbacks to one snapshot, the first with a server that stayed up, on one node and on three | Tokens rose. In other runs an archiver and a standby that had the lost writes refused to go on. |
| A session that owns nothing gets its events at once, and no stream expires it. | kazoo and Node.js at four paces, with a timeout of 6 s | The worst delay was 0.05 s, and 2.0 s for an owner. Nobody was disconnected. One that was paused just after its first ephemeral lost that in 7.7 s. |
| A list of watches loses none. | Five Go clients with 3,000 watches each, cut about 130 times in their lists and events | None was lost, and none fired without a change. |
| Live owners hold no listing of a Curator queue up. | About 1,900 new sessions listed queues of idle owners. | At most 0.5 s, and 1.8 s twice around a cold start |
| The import cuts over only on evidence. | Paused members, a member named as stopped that came up, and two that served without the followed one | It waited or refused. It cut over when the guide was followed, with every write. |
| A new quota is exact. | Ten, under twelve writers on two servers, half beside a client that kept changing another quota | Exact counts, and no hard limit was passed. 0.5 passed this too, so it does not show the fix. |
| Acknowledged writes survive a loss of power. | 20 times the store's file system, in an image file, was shut down without a flush under large sets. Four times a node's finished segments were damaged too. | Nothing was lost or wrong. |
| Slow disks are no cliff, and a flood fills no heap. | 300 clients pipelined sets for 45 s at a server with 256 MB, with syncs of 150 ms. | 211,900 writes, and no client failed. 0.5 made 68,300, and 104 failed. A modest client's worst write took 1.4 s, and 0.5 s on 0.5. |
| All ten | `signalbox chaos` four times: all faults with TLS, kills and lost disks, slow nodes, and an upgrade from 0.5 with a way back | Every promise held. |

## A wrong guess

A lone node with 700 MB of memory and 12 MB of data said that it was full after its fifth loss of power. We suspected that the jump of the zxids kept old versions alive. But 0.5 does the same at 40 MB of sets a second, in its first round.

## Not tried

FoundationDB, the C client, a refused multi, a new session's first write behind its handshake, the migration of formats before 0.5, an archiver that is killed between two forks, and an export after a rollback.
