# An isolated server is slow to hang up

2027-01-06 · current

**How it shows.** The promise check cut a server off from the store and from the other servers. It closed its connections after 6.2 to 6.8 s, where about six are promised.

**Cause.** By reading, `IsolationDetector` waits for 3 s of silence, looks every half second, waits for its peers' answers, and wants three confirmations. Those add up to a little over six.

**Not fixed,** and no fix has been tried. `SheddingTest.andThatWithinSixSeconds` is expected to fail.
