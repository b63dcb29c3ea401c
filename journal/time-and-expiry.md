# Time and expiry

**The problem.** A session must not expire early, whatever the clocks do and however long the store is
down, and its ephemerals must be gone within 5 s of its timeout. Both existing layers over FoundationDB
compare wall clocks of different machines, and both let a paused cleaner delete a live session's nodes.

**Ages, not deadlines.** A heartbeat is a stamp. Each server commits a *pulse* ten times a second, and
remembers when it first saw each version, on its own monotonic clock. That gives a least age for any
stamp. The time between two pulses counts for at most 500 ms, so an outage makes nobody older. The
pulse is a commit and not a read, because a store that reads but refuses commits takes no heartbeats
either. The ages are published once a second, so that a server that has just started can expire a
session on time.

I considered one clock kept in the store by an elected timekeeper. It is the same information, but it
needs a failover of its own. Merging published ages needs none: the older claim is always right.

**Cleaners hold no lease.** The index has 16 slices, and a claim on one is good for a second. After that
anyone may claim it, and conflicts pick the winner. With leases, the first server to start would have
owned everything, and balancing would have been a second mechanism. The election only saves work: each
step of an `Ending` decides afresh and conflicts on the heartbeat, the state and each node's identity.

**The slack of 1.5 s.** A session expires at heartbeat + timeout + 1.5 s, so that one heartbeat can stand
for 1.5 s of requests. Less slack means more heartbeats; more eats the 3 s allowed for a lost rack. This
is the starting design's figure, and was not varied.

**A trap that I nearly built.** When a client's pipeline fills our inbox we stop reading, and so stop
seeing its pings. Its lease would then lapse, we could send nothing, and the inbox would never drain. So
answering a request while we are the ones who stopped reading counts as hearing from the client. One
that does not read its replies gets no such credit, and expires.
