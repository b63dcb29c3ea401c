# A move over narrow links stopped writes for minutes

2027-01-10 · current

**Found by** a model, [shrinking a store of pods](../../experiments/a-shrink-over-narrow-links.md).

**How it showed.** Six nodes shrank to three, and what reached each of those was limited to 2.5 Mbit/s, with a queue of 80 kB. Writes stopped for minutes.

**Cause.** A donor sent half a megabyte at once, and again if it was not asked for more within 150 ms. That kept the queue full for seconds. Reports, heartbeats and clients' frames were dropped, their links were replaced, and the handshakes and repeats took what was left.

**Fix.** A donor fits each piece to the link (`CopyPace`).

- It begins with 8 kB, doubles that while a piece takes under 50 ms longer than an empty one, and cuts it when four in a row take over 100 ms longer, or one takes a second. So distance shrinks no piece, nor does a link of over about 80 Mbit/s.
- The peer says that a piece has arrived before it writes it, so its disk is no part of that time. That is an `AskPiece` with the complement of the number, which 0.6 passes over. A peer of 0.6 says nothing, and gets whole pieces as before.
- A row is never cut. After one that took over 200 ms the donor rests for as long, up to 500 ms. It also waits longer before it repeats one.

We ran six nodes and a server as processes in network namespaces, with TLS, 60 MB in values of 100 kB, and `tc qdisc add ... tbf rate 2500kbit burst 64k latency 50ms` before each node that stayed. One client wrote 20 times a second. Each row is one run on shared cores, and the first two took 150 s.

| | Longest wait for a write | Packets dropped at a node in 10 s | Partitions copied by each, of 48 | `status` at the end |
|---|---|---|---|---|
| Before | 65 s | 60 to 818 | 24, 25 and 28 | No two of the three reach each other. |
| The first form, described below | 0.8 s | 9 to 107 | 35, 35 and 25 | Any one node may fail. |
| Now, in 120 s | 0.7 s | 8 to 141 | 25, 29 and 27 | Any one node may fail. |

**What is left.** With no move at all, those links carried 137 to 196 of their 312 kB a second, mostly reports by our reckoning. So a copy gets about 140, and 300 MB take some 18 minutes. In the last run the leader changed three times, with no longer wait. The shrink of pods has not been run again.

**Not chosen.** [More patience for links](../../experiments/a-shrink-over-narrow-links.md) had failed. To go by the time until the next question needs no new message, but a slow disk would then shrink the pieces. A fixed rate would be a setting.

**A wrong first form** cut the size after each late piece. A node that is short of cores is late whatever it is sent, so it would have got the smallest pieces for good. We saw that by reading. Now it takes four, and whatever holds up the smallest piece counts as distance (`CopyPaceTest`).

**Cost.** One more small message for each piece, and six more round trips before a donor's pieces are whole.

**Test.** `PacedCopyTest`. A frame waited for up to 12 s in its queue before, and now for under 0.2 s, or 0.4 s with rows of 90 kB.
