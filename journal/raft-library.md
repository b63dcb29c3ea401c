# The Raft library

Four libraries were measured before the project began. MicroRaft 0.9 was the fastest at the median and
the tail (0.85 and 1.9 ms), the only one that ran in a deterministic simulator, and did not let a
deposed leader answer a read, as Ratis did 7 times in 10. Against it: one maintainer, and no log, transport
or snapshot transfer of its own. Writing Raft ourselves would have been little more code than the
adapter is, but elections and commit rules are where the subtle bugs live.

We use it for exactly those two things (`lane/Consensus`). Reading its source decided the rest:

| what it does | why that hurts | what we do |
|---|---|---|
| Sends a snapshot to a follower that is behind its in-memory log | The snapshot would have to carry gigabytes of untrimmed entries, through the heap | Snapshots are empty and never travel. The follower stops Raft, copies the log, and starts it again. |
| Keeps every entry since its last snapshot in the heap | At 100 MB/s | Its entries are hollow. Bodies are in our log. |
| Syncs on the Raft thread | The leader's slow sync delays a commit that two followers could make, and reads wait for any sync | Another loop syncs. The leader's flush task, or the follower's acknowledgement, is held back until it has. |
| Searches back one entry a round trip | 1.9 s for 3,000 entries, measured before the project began | A follower that does not match answers with its commit index. |
| Confirms reads with appends, one in flight | Reads would wait for syncs, and writes for reads | Our own question to the followers (`lane/Freshness`). |
| Catches what our code throws, and goes on | A full disk would be one line in a log | We catch it first, go silent, and throw it again outside. |
| Takes its timeouts in whole seconds | | Its clock runs ten times too fast. |
| Moves its log's start backwards if it snapshots soon after a restored one | It would then take missing entries to be there | We choose the interval so that this cannot happen. |

The last is from reading, and we never let it happen to see. The fresh-version question is the one
piece of Raft that we wrote again. It is short, and both the trap test and the fault simulations aim at it.

Later we took over the sending of appends as well, which replaced the first, third and fourth rows: see
[pipelined lanes](pipelined-lanes.md).

Members never change: see [rejoin.md](rejoin.md).
