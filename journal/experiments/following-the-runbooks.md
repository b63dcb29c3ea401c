# Following the runbooks

2027-01-08 · current

**The problem.** The runbooks had been tried only by those who knew the code. So a model that had read nothing but the guides followed them, in a fresh clone of `17388f19`. No person has done so.

It caused each incident on local clusters of one or three store nodes, with kazoo 2.8.0 and the shell of ZooKeeper 3.9.4. The trees were tiny, and each thing was tried once. No client got a wrong answer that we saw.

| Guide | What happened |
|---|---|
| README | The first command built everything in 28 s. `dev` and `local up` served. |
| A stuck lock | A wrong czxid evicted nobody. With the right one, the holder saw `LOST` at once, and the next got the lock 10 s later, which was the timeout. |
| A flooding client | `top` and the audit log named it. A limit of 500 writes a second gave 500, and a user's limit of 100 gave 99. |
| A full store | `status` and `du` named the subtree. There was room 4 to 8 s after `deleteall`. |
| A lost node, a lost zone | `status` exited with 5, then 3, and with 0 once a fourth zone had taken the third's place. A node came back with an empty disk. |
| A deleted subtree | It came back from an archive, and from a backup by the guide's script. The archive also filled a new store. |
| A standby, a lost region | A killed standby went on where it was. We promoted it, went back, and then killed the primary. `promote` said that ephemerals would wait for about 30 s, and one took 32. No old server would start. |
| Changing a setting | SIGHUP gave each of the three messages. |

## What the guides lacked, and now say

- The full store's runbook set a limit, and never took it away.
- `store` takes no `--dir` of a local cluster, though the runbooks said that each command does.
- `promote --primary-is-down` was said to be refused while changes arrive. But if it reaches the primary, it stops that for good, as a plain `promote` does. Nothing is lost, but it is no harmless trial.
- At each promotion, `standby` warns that another command has taken over.
- A banned user's kazoo opens new sessions without end, and loses each.

## Left as it is

- A restore from a backup printed `Writing: 21 of 20`. One from an archive warns of what "a backup" cannot prove.
- `setquota` saw 178 million bytes where `du` had seen 233 million. We took that for a fault, but [a new quota starts too low](../../docs/develop/compatibility.md#quotas).

Not tried: systemd, ACLs, TLS, a full disk, the other ways to make room, `--off`, and an archive with gaps or damage.
