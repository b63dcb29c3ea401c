# One stuck connection between store nodes was never replaced

2027-01-05 · current

**How it showed.** One TCP connection between two followers stopped delivering, as when a firewall forgets a flow. Nothing showed it, and `status` said that the store would
survive any failure. When the leader was then cut off, the two could not elect another, and the store was down for 182 s.

**Cause.** A node has three connections to each peer. It replaced them only if the peer's gossip went quiet, or once 256 kB were queued, which votes take minutes to fill.
And `status` counted the voters that run, without asking whether they reach each other.

**Fix.** Each link carries a ping five times a second, which the peer answers in its gossip (`Probes`). A link whose ping is unanswered for a second is replaced. A slow or narrow
link gets longer: for the bytes ahead of the ping, for the last round trip, and twice as long after each replacement, up to 8 s. Version 0.2 answers these pings too, so no format changed.
`TCP_USER_TIMEOUT` would have been shorter, but only one transport has it, and neither the simulator nor `status` would see it.

A node leaves a peer that it fails to reach out of its report. `status` counts only voters that all reach each other as spare, names a pair that does not, and exits with 3.

**Cost.** Up to 15 pings a second to each peer, and their answers. For the first second of a stuck connection `status` does not know of it.

**Test.** `StuckLinkTest`.
