# `may-stop` counted on a combined node that was draining

2027-01-10 · current

**How it showed.** A model, testing the day's fixes, sent SIGTERM to one of three `combined` nodes behind a balancer. For the next 7 s `may-stop` said yes for a second, and the store was out once that stopped. `roll --afresh` did the same.

**Cause.** The server drains first, and only then did the store node say that it was stopping. [The notice to balancers](bug-a-roll-behind-a-balancer-expired-live-clients.md) made that window 7 s longer.

**Fix.** Every role hears of the signal before any drains. From then on the store node tells operators that it is stopping, and peers that nothing of it is durable, as it does for a hung file. Readers of 0.6 do not count on it either.

**Not chosen.** To tell peers and servers `stopping` at once. They would shun a node that still serves, and if all three were stopped together, none would be fit to lead while the servers drain.

**Cost.** The store counts as unable to survive a failure from the signal on. A peer's `/may-stop` calls the node `behind`.

**Tests.** `MayStopTest.nobodyCountsOnANodeThatIsAboutToStopThoughItServes` and `RollTest.nobodyCountsOnACombinedNodeWhileItsServerDrains`.
