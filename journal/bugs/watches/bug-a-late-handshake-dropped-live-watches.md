# A late handshake dropped a live client's watches

2027-01-06 · current

**How it showed.** The promise check. The network held up a handshake, its client was served elsewhere, and it set a persistent watch there. When the old handshake arrived, the client had to reconnect, and lost the events of that second. Version 0.2 lost none.

**The cause.** The old connection's list ended at its request, or by the tally from its time, and lacked the new watch. [Such watches are dropped at once](bug-spent-watches-pile-up.md), so nothing was logged for it until the client listed it again.

**The fix.** Nothing is dropped early while a handshake is suspect (`WriteGate`). An ordinary round comes after 1.5 T of being heard from, and by then a live client has taken its session back.

**The cost.** A client that keeps its first password sheds its spent watches only after a ping or half a timeout.

**The test.** `ShortConnectionsTest.aConnectionThatWasGivenUpLongAgoDropsNoWatch`.
