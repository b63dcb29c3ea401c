# Saying what is missing

2027-01-08 · current

## Problem

The only list of servers was their ticks, and a dead server's tick is removed within two seconds. So with one of two servers dead, a newly opened console said "Healthy. 1 of 1 server is
serving", and `inspect cluster` exited with 0. `mntr` gave two synced followers with a store node dead, so alerts that were written for ZooKeeper stayed green. And
the console stopped refreshing, with no sign, while text was selected: a tester saw "Healthy" through 27 s of a total outage.

## Options

They were weighed on paper, and only the chosen ones were built.

| Who should be there | Verdict | Why |
|---|---|---|
| A setting with the number of servers | dropped | Its default would be wrong, and it names nobody. |
| Whoever evicts a tick leaves a tombstone | dropped | Servers of 0.3 evict without one, and nobody evicts the last to die. |
| A roster, in which any newcomer takes a missing server's place | dropped | It suits pods with new names. But a drained server that restarts is a newcomer too, so a rolling restart would hide a dead one. |
| A roster by the machine's name, or by a new setting | dropped | Containers and network namespaces share names, and machines share one file of settings. A duplicate hides a death. |
| **A roster by advertised address** | chosen | That address is unique already, since the others dial it. Its error is a false alarm, which one command ends. |

| Store nodes in `mntr` | Verdict | Why |
|---|---|---|
| Ask them when the word comes | dropped | A dead machine takes 2 s to time out, and anybody may send the word. |
| Every server asks once a second | dropped | Twenty servers would make each store node do twenty TLS handshakes a second. |
| **Only the "leader" asks** | chosen | ZooKeeper reports followers only there. |

| A page in use | Verdict | Why |
|---|---|---|
| Pause, and say so | dropped | A keyboard's focus would pause it for good. |
| **Replace only the elements that differ** | chosen | It takes nine lines, and also keeps a table's scroll. A timer greys the page after 5 s without an answer. |

## Choice

Each server writes its own entry, and removes it when it begins to drain. It reads the roster once a second and whenever the live servers change, at the
version of one of its ticks, so a drain never shows as a death. The key lies beside the ticks, where 0.3 does not read, no backup copies and no restore clears.
Until the upgrade is confirmed, new servers enrol old ones too. They tell an old one's drain from its death by its tick's going in under 1.2 s, which is too soon for an eviction.

A command cannot trust ticks alone, since the last servers to die keep theirs. Nor can it trust silence, since it may be the one that is cut off. So it looks again at a
silent server's tick after a second: if that has changed, it "could not ask", and otherwise the server is missing.

`status` has a new exit status for servers, so that 1, 3 and 4 still speak of the store alone. We first meant to use 3 and add an option for the store alone, but a script that serves two releases could not have passed it.

`RosterTest`, `MissingNodesTest`, `MetricsTest` and `ConsoleTest` hold this.

## Three smaller untruths

- A session's page checked 1,024 nodes' ACLs for ephemerals and watches together, and called the rest hidden: 340 of 450 open ephemerals were shown, and no watch. Each list now has 2,048, and what is left is called unchecked. No limit at all would let one page read 700 paths of any depth.
- A lock's holders were counted among the 200 that are listed.
- A path's watchers left out those of its parent's children.
