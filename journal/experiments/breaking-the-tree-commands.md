# Breaking the tree commands

2027-01-10 · current

A model, testing the tree commands, read their code and used them from the guide, on one store node and one server with kazoo beside them. It had written none of them.

## A copied queue took no more jobs

A queue had 6,000 jobs, a producer and a consumer. `cp`, and `dump` with `load`, exited with 0, and every sequential create in either copy then failed with `NODEEXISTS`. A walk reads a parent's counter first and its last page of names
later, so the copy had children past its counter, and a create that fails does not advance that. A first try with 500 and 1,500 jobs showed nothing.

| Option | Verdict |
|---|---|
| Read the counter again after the children | A dump has written the parent's line by then. |
| Leave out children that are newer than the parent's `pzxid` | An imported `pzxid` can be wrong, and nodes would then be dropped silently. |
| Raise the counter past each numbered child | Chosen. It also covers dumps written by hand. A number over 100 million ahead is taken for something else, such as a time. |

With the fix, both copies of the same queue went on just after their last job. The same lines counted grandchildren as children if a dump lacked the level between, so that `"nextSequence":4` gave the name 2. That is fixed too.

## A copied TTL node ended before its children came

It is created up to sixteen batches ahead of them. With a TTL of 200 ms and `--rate 1`, six of eight went, and their children were listed as orphans.

| Option | Verdict |
|---|---|
| Commit it together with its first child | Our first idea, and not enough. If that child has a TTL too, both can go before the second comes. A container can go in the same way. |
| Create it as persistent, and give it its TTL at the end | No node can change its type, and a killed run would leave it for ever. |
| **Each child carries such a parent, and creates it again in its own transaction if it has gone.** | Chosen. It holds however batches are split or delayed. A watcher may see the parent come twice. Its next sequential number is raised at the end, since it has lost count. |

## Smaller faults

- A dry run said `create` under an ephemeral, since it took every missing parent for one that it would have made. Its children now carry their parents in the same way, so it needs no such guess.
- It did so past a hard quota too, which no one batch filled. It now adds up the nodes that it would create. It still misses what `--overwrite` adds in other batches.
- A run printed its number only at its end, and one that failed had no last line in the audit log. Now the number comes first, and a failure is logged with its count and its reason. A killed run still has no last line.
- `set --create` wrote to a cluster that awaited its import, and `get` answered from a stopped primary without a word. One check now refuses every change to a store that serves no clients, and warns of every read.
- `/keeper`, which the servers make up, was no node to these commands. They now see it as a client does.

## What held

| Tried | Seen |
|---|---|
| One `cp` and three `rm` beside a producer and three lockers | 1,567 rising names and 548 locks, each with one holder and its node. No lock was copied. |
| `rm --ephemerals`, a new owner of the path, and the old session's end | The new node stayed. |
| `cp` into itself, `/`, `/zookeeper`, `/keeper`, trailing slashes, siblings with one prefix | Refused, or only what was named. |
| Null, empty and 1 MB values, all bytes, escape sequences, odd and long names, ACLs | Alike by a client's own walk after `cp`, and after `dump` and `load`. The dump had no control character. |
| Dumps with a lone surrogate or a bad ACL | Refused, with the line. |
| A hard quota, a container, one-shot watches | The copy stopped at the limit with right counts. The container was reaped once empty. Each watch fired. |
| `cp` and `rm` killed and run again, and the store killed under `cp` | The trees were as asked. An archive undid both runs of `rm` by their numbers in the audit log. |
| A standby | It followed, refused changes, and was promoted. The old primary then refused them. |
| `diff` with a dump, a backup and a real ZooKeeper | It found the four planted differences from ZooKeeper, and nothing else anywhere. |
| A closed pipe | Exit status 1, with a reason. |

Not tried: FoundationDB, TLS and SASL, a cluster in the format of 0.5, persistent watches on real processes, and trees of over 30,000 nodes.
