# A new local cluster refused an import

2027-01-06 · current

CI found this: `QuotaComparisonTest` failed once with `the store is not empty: it has 1 sessions`, straight after `local up`.

**Cause.** `local up` proves that a server serves by opening a session and closing it. The probe gives up after 2 s, which a cold server on a crowded machine can exceed. The session opens all the same, and stays until it expires. An import or a restore refuses a store that has one.

**Fix.** If the store holds sessions and nothing else, `local up` waits for them to go, for at most the shortest timeout and 10 s. A longer wait for the handshake would not do, since a server that hangs up may have opened the session too.

**Cost.** `local up` reads the store once more. It takes the whole wait if live clients are connected to a tree without nodes.

**Test.** `LocalTest.upLeavesNoAbandonedSessionInTheWayOfALoad`.
