# The last testers, and the checks of the final code

2027-01-06 · current

New testers again attacked real processes, as [those before](third-round-testers.md) had, on 32 cores at a load of 50 to 300.

## Three testers, at `b77e4d4f`

| Part | Found |
|---|---|
| The core, and all 62 promises | [A reconnect that waited behind its own list](../bugs/watches/bug-a-reconnect-waited-behind-its-own-list.md), which came from this version's fixes, and [a drain that lost replies](../bugs/requests/bug-a-drain-lost-replies-on-a-narrow-link.md). |
| Stock clients | [Stalls over TLS](../bugs/clients/bug-kazoo-and-c-stalled-over-tls.md); a [slow login](../bugs/clients/bug-a-slow-login-ended-the-c-client.md), a [refused multi](../bugs/clients/bug-a-refused-multi-killed-the-c-client.md) and a [long batch](../bugs/clients/bug-a-lone-c-client-lost-its-batch.md) in C; [a full store](../bugs/clients/bug-a-full-store-killed-old-clients.md) in Node.js and kazoo; [kazoo's login in a pause](../bugs/clients/bug-a-paused-server-stopped-kazoo-in-its-login.md); and [many addresses on slow disks](../bugs/sessions/bug-many-addresses-keep-a-client-out-on-slow-disks.md). |
| The operator's tools | An import that [lost nodes](../bugs/migration/bug-import-lost-the-children-of-a-recreated-node.md), [died on an ACL](../bugs/migration/bug-import-died-on-an-acl-newer-than-its-table.md), or cut over beside a restarted ZooKeeper; [the last drain](../bugs/sessions/bug-the-last-drain-expired-live-sessions.md); and [an interrupted removal](../bugs/operations/bug-an-interrupted-removal-kept-a-local-cluster-down.md). |

So testers were still finding bugs in plain use when the round ended.

## Attacks on the fixes

| Fix | What it had broken | Then |
|---|---|---|
| kazoo's login in a pause | Java clients lost their locks. | Mended. |
| A record for each frame | A burst evicted readers. | Mended. |
| Copies of a listener's events | They filled the store, and a death before a trim lost events. | Mended. |
| Inherited TTLs | They went late with one wrong clock. | Mended, but they are now late by every outage. |
| A client's certificate at a start | Working certificates were refused. | Mostly undone. |
| The fuzzy snapshot | An import gave a lock to the wrong client. | Mended. |
| The drain's wait | A paused client held up a lone server's restart, and the first mend lost replies again. | Mended. |
| A lone C client's batch | Batches on slow links were lost. | Mostly mended. |
| A multi for a herd | A busy loop stayed slow for good. | Mended. |
| The resolver, isolation, and the wait for a list | Nothing. | |

The last change for C batches has been tried only as its tester's own patch. `local up`'s wait was not shown on slow probes. Testers judged [one replaced test](../bugs/sessions/bug-the-last-drain-expired-live-sessions.md) weaker than the old one, and the others as strict.

## The checks of the promises

Each was by somebody who wrote none of the code, with 45 scripts. None saw an acknowledged write lost, stale data, or a lock held twice.

- **At `b77e4d4f`,** 51 held, ten were broken, and P54 was not checked. Besides the two finds those were P7, P11, P19, P28, P36 and P56, all known, and P53 once.
- **At `b29a80cb`,** beside other tests and at a load of 118 to 301, 36 held, 23 were flagged, and three were not checked. Five were the script's false alarms at `SYSTEMERROR`, and five more came from void runs, which held when repeated.
  [A store node stayed behind](../bugs/store/bug-a-store-node-stayed-behind.md) (P21, P27). Locks went as late as T + 15 s, and a rack's at T + 8.6 s (P11, P12). Two live sessions expired with syncs of 500 ms (P10), and [containers were late](../bugs/sessions/bug-a-container-is-late-on-slow-disks.md) (P26).
  Servers were ready through a probe's wait of 26 s (P53), and P36 and P42 were missed once. P7, P19, P38 and P56 were known.
- **At `35364445`, after all but [one fix](../bugs/watches/bug-a-stalled-client-was-taken-to-have-no-list.md),** with ten scripts at a time and a load of 52 to 202, 51 held, ten were flagged, and P54 was not checked. No run was void.
  A rack's ephemerals went at T + 11.7 s on quick disks and T + 7.1 s on slow ones, and other locks as late as T + 9.3 s (P11, P12). We then ran the first of those on quieter cores: T + 2.5 and 3.2 s, and 3.7 s at `b77e4d4f`.
  Containers took up to 5.4 s (P26), and an isolated server 6.2 s (P36). Five of seven drains failed writes that took effect, with the warning (P38). P7 and P19 were known.
  **Two replies in a full store had a zxid older than one already seen** (P16, P20, P51). They are probably refusals of Go's watches, which the script excuses only as `QUOTAEXCEEDED`, but its log lacks their codes. No reply's content was wrong.

## Other checks

| Check | At | Result |
|---|---|---|
| New seeds | `6ebd2ff5` | [Three of 1,750 failed](../bugs/testing/bug-three-new-seeds-fail.md). None of 550 with pile-ups did, nor of 400 with Netty's clients. [One more of those](../bugs/watches/bug-a-login-between-two-pieces-made-an-event-late.md) had failed just before. That is far short of the 100,000 that we had meant to run. |
| Planted defects | `6f7d8750` | 223 of 231 were caught at once, and four more by later seeds. Two are now caught by new tests. `store-election-keeps-splitting-votes` and `store-restart-forgets-a-deadline` are **not caught** by their tests, and we have not found out why. |
| FoundationDB | `2395a33e` | All 179 tests passed. |
| `signalbox dev` in a fresh clone | `35364445` | It served kazoo. |
| Kafka and SolrCloud | `b04d9ad5` | Both passed. |
| `bin/test`, at low priority on an overloaded machine | `ff69217a` | In `BackupAndRestoreTest` a server hung up on a client that was only creating nodes. Its log was not kept, so we do not know why. We stopped that run early. |

`bench greedy` ran only within the checks of the promises.
