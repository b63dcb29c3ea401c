# The promises that we check

2027-01-05 · current

This lists what the brief, the user's rule on faults, README.md, ARCHITECTURE.md, SECURITY.md and docs/ promised at commit `8548b163`, when the third round began. Speed goals are left out.
It was made by somebody who had written none of the code. Every check of the round goes by this wording, and never by what a guide has come to say since.
Where the docs promise less than the brief, both wordings are given, and **the brief's stands**. T is a session's negotiated timeout.
A *record* is all that clients sent and got back, with times from one clock, as `bin/signalbox chaos` writes it.

## The brief

| No. | Promise | Source | How a record shows it |
|---|---|---|---|
| P1 | An acknowledged write is committed exactly once, and survives the crash of any server or store node. | Brief; guarantees *durable*. The brief's "never lose data that was confirmed as saved" has no exception; the docs except a one-node store's disk and `force-rejoin`. | Every acknowledged write is in the final read-back, and each node's versions match its acknowledged (plus at most its unanswered) writes one to one. |
| P2 | A multi, acknowledged or not, is applied entirely or not at all, under one zxid. | Brief; guarantees *atomic*. | No read, event or final state shows only some steps of a multi. |
| P3 | A session's replies and events arrive in commit order, and their zxids never fall, even across a reconnect. | Brief: "Per session, replies and watch events arrive in commit order." Docs *ordered*: the same, but with two exceptions for abandoned handshakes, and for short watch lists with pauses. | Each session's frames, in order of arrival, have zxids that never fall (pings, `auth` and `setWatches` aside). |
| P4 | A connection's requests take effect in the order of sending with no gap, and a write from an old connection takes effect before the new one's first request or never. | Guarantees *ordered*. | Pipelined writes have rising zxids; an unanswered write never shows up after the session's later read that lacked it. |
| P5 | A session sees a node's watch event before any reply that shows the change. | Brief; guarantees *event-first*. | No reply at or after a change's zxid arrives while a watch from before it is unfired. |
| P6 | A one-shot watch fires exactly once, for the first change after the read that set it, even if that change is undone at once (A-B-A). | Brief (herd); guarantees *event-first*. | Every event matches an armed watch and the first change since; every armed watch on a changed node has fired by the last read. |
| P7 | Reconnecting to another server within the timeout loses no event and repeats none. | Brief: "loses or repeats no event". Docs *resumable*: a watch shared by over eight sessions gets only ZooKeeper's rule after about 83 s to 6 min; the Go client and persistent watches may get repeats. | As P6, for watches carried over a reconnect, with create-then-delete and delete-then-create while away. |
| P8 | A session expires only after the store has seen no heartbeat for its full timeout T: it lives for T after sending any request or ping that was answered. | Brief; guarantees *no-early-expiry*. | No ephemeral is seen gone, and no handshake is told "expired", before the send time of the owner's last answered frame + T. |
| P9 | Time in which the store cannot commit does not age a session. | Guarantees *no-early-expiry*; deploying ("No session expires at the servers even then"). Limit: 0.5 s of each outage counts, and commits of under 5 s are "slow, not out". | After an outage longer than T, every client that kept trying gets its session and ephemerals back. |
| P10 | A client that keeps pinging, and moves as a stock client does, keeps its session through any one fault or an overload. | Brief ("keep their current clients and recipes"; a fault "may cost time, never a right answer"); journal/decisions/architecture/goals. Docs promise less: README "Losing a whole zone can expire live sessions". | For each session that a server calls expired, list its frames and handshakes since its last answer: none reached a running server in good time. |
| P11 | A dead session's ephemerals are gone by its last heartbeat + T + 5 s. | Brief: "gone within timeout plus 5 seconds", with no condition. Docs *prompt-cleanup*: only "while a commit takes up to one second", not counting store outages or time with no server, and up to a measured size. | No read that is sent later than the owner's last frame + T + 5 s shows the ephemeral. |
| P12 | P11 holds when 3,000 sessions of 20 ephemerals, watched by thousands, die at once, and no transaction grows too large. | Brief (rack loss). Docs: as P11. | `bench rack-loss`, or P11's check with that many sessions, also beside each fault. |
| P13 | A paused or old cleaner never deletes a node of a session that has heartbeated since. | Brief (rack loss); guarantees *no-early-expiry*. | As P8, with servers paused while sessions ping at the edge of T. |
| P14 | An expired session never succeeds at another operation, reads included. | Brief; guarantees *final*. | Once any of its ephemerals is seen gone, no later request or handshake of the session succeeds. |
| P15 | Sequential names under a parent are unique and increase in commit order, also with 5,000 clients at once. | Brief; guarantees *sequential* (until ten digits run out, or the parent is created anew). | Suffixes, sorted by czxid, rise strictly; `bench storm`. |
| P16 | Every read and refusal is linearizable: without the store, requests are delayed or refused, never answered with stale data. | Brief; guarantees *fresh*. | No answer shows less than any answer that any client had before it was sent, with servers cut off from the store. |
| P17 | No two sessions hold a recipe's lock at once, and each holder's czxid is above the last one's. | Brief ("two dispatchers"); guarantees, Locks. | Holding intervals (to release, or last answered send + T) never overlap. |
| P18 | All of 20,000 watchers of one directory hear of each change, once and in order. | Brief (herd). | `bench herd --aba --watch both --move 0.3`, also beside each fault. |
| P19 | Stock clients and their lock, election and discovery recipes work unchanged, and get ZooKeeper 3.9's answers except where compatibility.md says otherwise. | Brief; README; compatibility. | Play the same requests to ZooKeeper and compare; run the clients' recipes. |
| P20 | Killing, pausing, cutting off or restarting any node costs time but never a right answer. | The user's rule; guarantees (opening). | P1 to P17 hold in a record made under all those faults. |
| P21 | A node that comes back with an old or empty disk catches up before it votes or answers. | The user's rule; store.md. Docs promise less: a founder whose disk and `store.nodes` both go back "serves alone" if its peers are unreachable, and loses what it acknowledged. | P1 and P16 hold when a node restarts from a copied or wiped disk and another then fails. |

## Other guarantees to clients

| No. | Promise | Source | How a record shows it |
|---|---|---|---|
| P22 | A write that ends in a connection loss happened once or not at all, and that is settled when the session has reconnected. | Guarantees *durable*. | The first read after the reconnect agrees with the final state about that write. |
| P23 | After a clean close, the session's ephemerals are gone before the reply. | Guarantees *prompt-cleanup*. | No read sent after the close's reply shows one. |
| P24 | A server sends a frame only if the session will last 2T/3 more, and says "expired" only when the store says so. | Guarantees *no-early-expiry*, *final*. | No ephemeral goes within 2T/3 of a frame to its owner; no session succeeds after being told "expired". |
| P25 | A persistent or recursive watch is told of every change, in order, loses none over a reconnect, and gets none twice on one connection. | Guarantees, Persistent and recursive watches. | Its events equal the rebuilt tree's changes between `addWatch` and removal. |
| P26 | A container goes only when it has had a child and has none, a TTL node only when childless and unset for its TTL, and each goes within a few seconds of that. | Guarantees, Containers and TTL nodes. | Compare each unrequested delete with the node's history. |
| P27 | Every client is served again within 30 s of the last fault. | Guarantees, Checking them yourself. No exception is made for load, but README says that the cluster "could not keep up" with a node lost at its peak. | Time from the last heal to each client's next answer. |

## Failures of the store and of servers

| No. | Promise | Source | How a record shows it |
|---|---|---|---|
| P28 | With three copies, the store serves with any one node killed, frozen or cut off, and commits resume within half a second if it was the leader. | store.md, When something fails; installing. | The longest gap between acknowledged writes after the fault. |
| P29 | With five copies it survives any two nodes at once, even if both return with old or empty disks. | deploying, Five copies. | P1, P16 and P27 under `chaos --stores 5 --copies 5 --all-faults`. |
| P30 | After all store nodes crash or lose power, the store recovers by itself once all voters are up, with every acknowledged write. | store.md. No time is promised there; P27 gives 30 s. | P1, P9 and P27 after killing all, also after a long light load. |
| P31 | With one of three down, a second that stops with SIGTERM serves again as soon as it is back; one that crashed waits for both and loses nothing. | deploying, Restarting; README. | Writes resume after the restart, and P1 holds. |
| P32 | The store goes on committing when each sync takes up to 500 ms, on one node or all. | Guarantees, Slow disks. | Writes are still acknowledged under `local slow-disk --millis 500`. |
| P33 | A node with a flipped bit copies from its peers; one with a full, failing, foreign or (if alone) corrupt disk stops and serves nothing wrong. | store.md. | P1 and P16 after damaging files; the node's exit and log. |
| P34 | With three zones or more, the store serves through the loss of any one zone. | deploying, Zones. Docs promise less in store.md: not in the second or two of a resize with four voters. | Writes through the other zones go on; P1 and P16 hold. |
| P35 | Any server can serve any session, so a server's death costs its clients one reconnect and no session, lock or watch. | Brief (stateless servers); ARCHITECTURE. | After `local kill`, each of its clients resumes elsewhere with its ephemerals and watches. |
| P36 | A server that has lost the store while others have not closes its connections within about 4 to 6 s; one cut off only from other servers goes on serving. | deploying, How sessions move; compatibility. | Time from `local cut` to its clients' disconnection. |
| P37 | No node stops by itself (exit 70, out of memory) or hangs under faults or overload; memory stays bounded. | running; guarantees (`no-crash`); journal/decisions/capacity/overload. | Every process that was not killed still runs, and answers, at the end. |

## Operations

| No. | Promise | Source | How a record shows it |
|---|---|---|---|
| P38 | On SIGTERM a server answers every request that it has taken and exits with 0 within 10 s; a request that meets the closing connection has had no effect; sessions go on elsewhere. | deploying, Restarting. | No write cut off by a drain shows in the tree; no session expires; the exit status. |
| P39 | On SIGTERM a store node hands over the lead and seals its log, and a rolling restart loses no session, lock or watch. | deploying, Restarting. | P1 to P17 and no expiry through a rolling restart. |
| P40 | The store grows, shrinks and replaces a dead node while it serves, and a move outlives a crash. | deploying, Growing, Shrinking, Replacing. | P1 and P16 through `local add` and `remove` with a kill in the middle; the move ends. |
| P41 | A removal that would leave fewer nodes than copies is refused, and a removed node that comes back exits. | deploying, Shrinking. | The command's exit status; P16 while the removed node runs. |
| P42 | A store grows from one node, which admits only the nodes that its list names. | deploying, Growing from one node. | P1 through the growth and a restart of the founder. |
| P43 | Shedding is an ordinary disconnection that costs no session, and spares sessions that own a sequential ephemeral. | deploying, How sessions move. | Each shed session resumes elsewhere; lock holders are not shed for load. |
| P44 | A cluster is upgraded, or rolled back until confirmed, one node at a time, and clients keep sessions, locks and watches. | upgrading. | `chaos --upgrade-to`. |
| P45 | `upgrade --confirm` refuses while a node is old or silent, and afterwards an old node stops and changes nothing. | upgrading. | Exit statuses, and P1 afterwards. |
| P46 | A backup, taken while the cluster serves, is the whole state at one zxid, and replaces an older file only when whole and synced. | migrating, Backups. | `chaos --backups` compares it with the rebuilt tree at that zxid. |
| P47 | A restore gives back the backup's nodes and sessions, refuses a damaged file, and never returns a session to a client that saw what was lost. | migrating, Restoring. | Read-back equals the record at the backup's zxid; later clients are refused. |
| P48 | An import keeps data, ACLs, Stats, counters, sessions and ephemerals, new zxids lie above the old, and no session ages until it ends. | migrating, From ZooKeeper. | One record across the cut-over passes P1 to P17. |
| P49 | An unfinished import or restore is never served, and `import --follow` does not cut over while it can tell that ZooKeeper runs. | migrating. | No handshake succeeds before `Imported and verified`, even after a kill. |
| P50 | An export gives ZooKeeper 3.9 the same nodes, Stats, counters and (if exportable) sessions, with zxids above Signalbox's. | migrating, Back to ZooKeeper. | One record across the move passes; read-backs are equal. |
| P51 | A full store refuses only what would make it grow (`QUOTAEXCEEDED`); reads, deletes, events, heartbeats and expiry go on, and it clears by itself. | Guarantees, A full store. | Fill it: only growing writes are refused, P8 and P11 hold, and writes resume after deletes. |
| P52 | A write that would pass a hard quota is refused, except for those under way together. | compatibility, Quotas. | Count the subtree at each acknowledged write. |
| P53 | `/ready`, `/live` and the exit status of `signalbox status` tell the truth about whether a node, and the store, serve. | monitoring. | Poll them beside the record: no 200 or 0 lasts while nothing is answered. |
| P54 | On FoundationDB the servers make the same promises, and write nothing outside their prefix. | foundationdb. Docs promise less: P51 does not hold there. | `chaos --foundationdb`. |

## Greedy clients and security

| No. | Promise | Source | How a record shows it |
|---|---|---|---|
| P55 | No client, by what it asks or by not reading, stops a server or makes another's session expire. | Guarantees, Greedy clients; SECURITY.md (a vulnerability). | Honest sessions beside `bench greedy`, or beside any overload, never expire, and every node lives. |
| P56 | A small honest request waits less than 3 s beside any greedy client. | Guarantees, Greedy clients, as an "aim"; README admits 6 s. | The longest wait of the honest sessions in `bench greedy`. |
| P57 | Nobody reads, changes or hears of a node against the ACL that holds at the request's zxid. | SECURITY.md; security, ACLs (except events of an expiry that was aborted twice). | With a changing ACL, each refusal or withheld event matches the ACL at its zxid. |
| P58 | Nobody gets an id without its secret, or uses another client's session. | SECURITY.md; security (except imported and exportable sessions). | Wrong passwords, certificates and tickets are refused, and the real session is unharmed. |
| P59 | With TLS on, the store's port and the servers' peer port admit only a node's certificate; without it, nodes refuse to listen beyond loopback. | SECURITY.md; security, Between nodes. | Connect with no certificate, and with a client's. |
| P60 | No password, key or digest appears in a log, a metric or the console, and the console shows a viewer only what its ACLs allow. | SECURITY.md; console. | Search all output for the secrets that the record's clients used. |
| P61 | The audit log has an unforgeable line for each session, login and write, or else says that it has a gap. | SECURITY.md; security, The audit log (a crash may lose 50 ms). | Compare its lines with the record's writes. |
| P62 | Renewed certificates are taken up without a restart, and bad files leave the old ones in use. | security, Renewing. | Connections go on, and new ones succeed, across the change. |
