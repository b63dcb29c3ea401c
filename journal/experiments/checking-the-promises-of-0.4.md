# Checking the promises before the release of 0.4

2027-01-09 · current

**The problem.** After [the last check](breaking-the-shared-receipt.md) came changes to resumptions, drains, long lists of watches, the cleanup's order, the resolver, TLS, large reads, a store node's return and the readers of the change stream.
A model that wrote none of it listed what the guides promise, recorded clients while nodes failed, and checked the record with a checker that is not in the repository.

It read and took over the last check's recorder, without the two exemptions that had been added to its checker. It added bans, limits, evictions, an archive and a standby.
The runs are few and short, and had four to six cores each. They say nothing of the peak rate, or of a commit after 0b8b7efe.

**The checker catches a doctored record.** A changed checksum broke *durable*, a dropped event *event-first*, and an old value *fresh*. A change that was taken out of the archive's history was noticed too.

## The runs

Each but the last had three store nodes and three servers. *All faults* are kills, pauses, cuts and drains of both kinds of node, slow, old and empty disks, and a kill of the whole store. *Doubt* aims at commits in flight. The stock clients are kazoo, Curator and Go.

| Commit | Run, and its seed | Faults | Replies judged | Result |
|---|---|---|---|---|
| 9518eb9c | Most faults, stock clients, beside `storm`, 101 | 14 | 347,000 | No wrong answer. **21 of the storm's 3,000 sessions expired.** |
| 9518eb9c | Doubt, TLS on every link, 102 | 7 | 186,000 | Held |
| 0b8b7efe | All faults, stock clients, 201 | 17 | 526,000 | Held |
| 0b8b7efe | The operator's commands, 301 | 13 | 132,000 | **Four complaints** of an early "expired". All else held. |
| 0b8b7efe | `chaos --all-faults --backups --undisturbed`, 150 s beside `fleet` at 3,000 a second, 4001 | 13 | 120,000 | Held |
| 0b8b7efe | The same with `--tls` and no backups, 4002 | 10 | 108,000 | Held |
| 0b8b7efe | Doubt, stock clients, beside `storm`, 202 | 4 | 264,000 | Held. Curator reported an expiry twice. The store was out for 22.5 s at T = 10 s, so it probably gave up by itself. |
| 0b8b7efe | The operator's commands, 302 | 14 | 286,000 | **Three complaints** of an early "expired". All else held. |
| 0b8b7efe | `storm` alone, with each server paused for 7 s in turn | 3 | | No expiry. The longest pause was 584 ms. |
| 0b8b7efe | `bench greedy`, 4003 | 0 | | **Unfinished:** our own limit of 330 s ended it in kind 13 of 18, with 0 expiries and 0 wrong answers. |

**The seven complaints** are all of sessions that the recorder had evicted, as the servers' logs show by their ids. The guide says that those are told at once. Their ephemerals stayed for the full timeout. The checker was left as it is.

**The 21 sessions are not explained.** Their timeout was 18 s. One server was paused for 7 s, a store node was killed meanwhile, and 6 s after the pause a second server was cut off for 9 s. The machine had more work than cores.
The storm got no answer during at least 5 s of the pause, though another server answered other clients' sets, and its backlog then cleared slowly. A paused owner of a hot parent should cost [half a second](../decisions/requests/sequential-storm.md).
We read the forwarding and found no cause. `storm` keeps no record of frames, so we cannot tell whether those clients reached a working server in time.
Pauses alone did not bring it back.

## The promises

| Promise | What the record had to show | Verdict |
|---|---|---|
| *durable* | Each acknowledged write is there once. Lost writes leave a prefix, which is settled by the reconnect. | Held |
| *atomic* | No read or event shows part of a multi. | Held |
| *ordered* | Zxids never fall, and effects are in the order of sending. | Held |
| *event-first*, *resumable* | Each watch fires once, for the first change and before any reply that shows it, also after a reconnect with a long list. | Held |
| *no-early-expiry*, *final*, locks | Nothing goes before T after the last answered request, nothing is served afterwards, and no holders overlap. | Held |
| *prompt-cleanup* | T + 5 s, judged by `chaos --undisturbed` | Held. In run 301, 14 locks went by about T + 1.5 s, and two at T + 12 s across an outage of 11.7 s. |
| *sequential*, *fresh* | A suffix is its rank by zxid. No read is older than an earlier answer. | Held |
| Persistent watches, ACLs, a clean close | Replies and events equal those of a model. | Held |
| Containers, TTL nodes, backups, service within 30 s | Judged only by `chaos` | Held |
| A live client keeps its session | | Held in `chaos`, but see the 21 sessions. |
| No node stops by itself | | Held |
| A ban | No handshake from the address is answered, even by a server that has just started, or after a promotion. | Held |
| A limit | Nine busy sessions get at most 120% of it in each 10 s, and none expires. | Held. The lower bound was not judged. |
| An eviction | No later write succeeds, the client is told, and its lock stays for T. | Held |
| The archive | It has each of the main recorder's acknowledged writes once, with its zxid, data and session, though the archiver is killed. | Held |
| A promotion | Though the standby was killed, the compared subtrees are equal and the last write is there. An ephemeral stays, its session cannot resume, and the old servers are silent. | Held |
| Greedy clients | Judged by `bench greedy` | No verdict. The longest waits, the last kinds and all kinds together were not judged. |

**Not checked:** that a drain repeats no event of a persistent watch; the half second after the loss of a leader; herds and racks at full size; a full store and quotas; limits on users, reads, bytes and sessions, and a release from behind delayed calls; bans of users;
`restore`, import and export; `promote --primary-is-down`; upgrades; five copies and zones; damaged files and power loss; logins, the audit log and the health checks; FoundationDB; the C and Node.js clients; separate machines.
