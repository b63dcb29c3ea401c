# Cutting a node off without root

`local cut` must separate one node from all the others while clients still reach it. It must be
silent: a node that is told its link broke fails over at once, and the bugs worth finding are in
the seconds when it has not been told. The same cluster runs the benchmarks, so it must cost
nothing while unused.

These were weighed by argument. Only the last was built.

| option | why not |
|---|---|
| Firewall rules, or a network namespace for each node | The most faithful, but it needs root or user namespaces, and Linux. |
| A proxy in front of every internal port | Every internal byte takes an extra hop, cut or not. On loopback the proxy cannot tell who is calling, so it needs a port for each pair of nodes. |
| The node closes its links and refuses new ones | Not silent. |
| The node holds its traffic, on a command sent to a port or left in a polled file | A paused node cannot take the command, and would talk for a moment on waking. "Pause the leader, cut it off, wake it" is the very test that we want. |
| **The node holds its traffic, on a word in a file that both processes map** | Chosen. |

`CuttableNetwork` wraps the network that a node uses with other nodes, and loads that word for each
frame. While it says "cut", frames, refusals and closes wait, and senders are pushed back. After the
heal they arrive in order, as TCP's retransmissions would bring them. The cut is in force when the
command returns, whether the node is running, paused or yet to start. A node that `local` did not
start has no wrapper at all.

Where it differs from a real partition:

- A peer's TCP handshake with a cut node succeeds. `Link` does not reveal that, so logic cannot tell.
- If a cut node is killed, its kernel closes its sockets, and the peers notice.
- A link that the cut node gave up on is really closed after a minute, to bound its sockets.
- One-way cuts stop frames, not TCP's acknowledgements, so the open direction flows for ever. That
  is harder on the protocols than a real one-way cut, which soon stalls both directions.

So partitions must also be tried between real machines.
