# A lost rack under recursive watches stopped every server

2027-01-10 · current

**Who found it.** A model, testing overload.

**How it showed.** 3,000 sessions with 20 ephemerals each fell silent under 5,000 recursive listeners. Both servers served nobody for over 10 s, and thousands of listeners and bystanders expired.

**The cause.** `FeedReader` put every change of an update into every listener's queue in one task. The queues then overran the memory budget, and the replays of the closed listeners held up all handshakes.

**The fix.** A shared change is kept once for each loop, and backlogs are told in slices. [The decision](../../decisions/capacity/the-order-of-a-loops-work.md) has the options and figures.

**What a second model found in that fix.** A close sent its whole backlog in one task, so 5,000 closes stalled a loop for 5 s. It now gets its share, or else a hang-up.
Listeners from whom an ACL hid the backlog heard nothing, not even a pong. Changes with one ACL are now passed over together. A backlog in which the hidden ACLs all differ can still keep its listeners in silence until they reconnect.

**Tests.** `TakingTurnsTest`. Each simulated loop now also fails a task that handles over 250,000 items. Two older tests asserted the old mechanism: one that few listeners are told in a turn, which now counts the events, and one that quiet listeners are hung up on, which now gives them more than fits once.
