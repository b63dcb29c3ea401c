# A server that is needed because the others are full

2027-01-08 · current

## Problem

[At full size](../../measurements/failures-at-the-peak.md#at-full-size), killing one of four servers cost 7,138 sessions. We guessed that the others ran out of descriptors while it [warmed up](../requests/warming-up.md) as a spare.

A small cluster bore that out. Two servers had 4,096 descriptors each, and `bench fleet` had 5,000 sessions with a timeout of 8 s. One server was killed, and started a second later. **Each row is one run,** on six crowded cores.

| | It served after the kill, s | Sessions expired |
|---|---|---|
| A spare if half of the servers tick | 11.0 | 1,982 |
| **And only if they have room** | 6.0 | 5 |

A cluster without room still loses sessions if its server stays away. So `status` and an alert now say so beforehand.

## Options

| Option | Why, or why not |
|---|---|
| Take the others' limits to be one's own | No new state, but it is wrong just after an operator has raised the limit. |
| Never warm up after a crash | It misses a drain, and a server that is added to a full cluster. |
| The room in each tick | 0.3 could not read such a tick. |
| Ask each peer | A silent peer costs 0.75 s, and the alert would have all servers ask all. |
| **A note in the store** (`RoomKeeper`) | One read a second for each server, and a write when its room has changed. 0.3 ignores it. |

A peer without a note makes a server needed, so none warms up beside a server of 0.3. It raises no alarm. The alarm goes by descriptors alone: a bound on one address says little about the other clients.

## Descriptors

Of 20,000, a server kept back 1,024 for each of two ports for nodes, 1,250 for HTTP and 256 spare. Only `dev` has two such ports, so a server now takes 1,024 more clients, about 17,300 by arithmetic.
The other shares stay: a smaller one lets [fewer idle connections](../../bugs/store/bug-idle-connections-stop-a-store-node.md) push out a probe or a peer. With none at all, three servers would still not hold 60,000.

## Memory

With `-Xmx1g`, a warmed server on FoundationDB peaked at 1,180 MB resident, against 450 to 520 without a warm-up. Its anonymous memory outside the heap grew from about 230 MB to 400.
With the heap taken beforehand and the built-in store, it was 1,325 against 1,241. A container a little larger than its heap could so have been killed at each start, which we had no container to see.
A node now warms up only with 1 GB of memory beyond its heap or `store.memory`. The default heap of 40% always leaves that.

## What else we found

- **With TLS between nodes** the warm-up worked as it was.
- **On FoundationDB no server warmed up,** in three starts of three. Its first question failed, since only one of the client's connections had been used before. All are now used once at the start. We had guessed at a timeout.
- **A cold JVM's own slowness counted as the others' silence.** `Cover` now counts its 0.75 s in steps of its loop.
- **On two crowded cores `WarmUpTest` failed:** the warm-up ran out before the command that kills the peer had had its effect. The test now sets a later end, sends the signal itself, and allows the server 5 s to notice, which is about what the fixed end had left.
- **A store node once skipped its warm-up** in a crowded run of all tests. Its first question waits for its own answer, which we take to have been late: 30 more starts did not show it again. That question delays nothing, so it no longer has the 0.75 s.
