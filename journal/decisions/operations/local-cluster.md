# A cluster on one machine: finding its nodes, and cutting one off

2027-01-04 · current

## Problem

`local up` starts a real cluster on one machine, for users and for our fault tests. It leaves detached processes, and a
later `local kill` must find them and nothing else.

`local cut` must separate one node from all the others, without root, while clients still reach it. It must be silent. A
node that is told that its link broke fails over at once, and the bugs worth finding are in the seconds when it has not
been told. The same cluster runs the benchmarks, so the means must cost nothing while unused.

## Options

These were weighed by argument, and only the last of each table was built.

| to know that a node is alive | why not |
|---|---|
| Keep its process id. | That fails twice. The number may have gone to a stranger, whom we would kill. And in a container without an init nobody reaps a dead node, so its zombie answers `kill -0` for ever. |
| Keep its start time too. | That stops the first fault, but Java derives the time from the wall clock, and our tests are meant to move clocks. |
| Read its command line. | That stops both, but it goes blank while a dying process still holds its ports and its disk's lock. |
| **It holds locks on its own pid file.** | Chosen. |

| to cut it off | why not |
|---|---|
| Firewall rules, or a network namespace for each node | The most faithful, but it needs root or user namespaces, and Linux. |
| A proxy in front of every internal port | Every internal byte takes an extra hop, cut or not. On loopback the proxy cannot tell who is calling, so it needs a port for each pair of nodes. |
| The node closes its links and refuses new ones | Not silent. |
| The node holds its traffic, on a command sent to a port or left in a polled file | A paused node cannot take the command, and would talk for a moment on waking. "Pause the leader, cut it off, wake it" is the very test that we want. |
| **The node holds its traffic, on a word in a file that both processes map** | Chosen. |

## Choice

Each node holds byte-range locks on its own pid file (`PidFile`). The kernel drops them with the process's other files,
before it becomes a zombie. One byte keeps a second copy out, one says that the id in the file is this process's, and
one says that the node is listening. The last matters because a port that answers proves nothing. It may be somebody
else's, which is the very error that `up` has to report.

`CuttableNetwork` wraps the network that a node uses with other nodes, and loads that word for each
frame. While it says "cut", frames, refusals and closes wait, and senders are pushed back. After the
heal they arrive in order, as TCP's retransmissions would bring them. The cut is in force when the
command returns, whether the node is running, paused or yet to start. A node that `local` did not
start has no wrapper at all.

Such a cut differs from a real partition in four ways, so partitions must also be tried between real machines:

- A peer's TCP handshake with a cut node succeeds. `Link` does not reveal that, so logic cannot tell.
- If a cut node is killed, its kernel closes its sockets, and the peers notice.
- A link that the cut node gave up on is really closed after a minute, to bound its sockets.
- One-way cuts stop frames, not TCP's acknowledgements, so the open direction flows for ever. That
  is harder on the protocols than a real one-way cut, which soon stalls both directions.

## Wrong guesses

`local start` at first waited only for the node's port, and so [reported success for a store that then
stopped](../testing/comparing-with-zookeeper.md#what-it-found).
