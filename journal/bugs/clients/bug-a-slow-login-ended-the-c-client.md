# A slow login ended the C client

2027-01-06 · replaced by [A served call is a heartbeat](../../decisions/sessions/a-served-call-is-a-heartbeat.md)

A tester of the clients found this. With syncs of 500 ms, up to 192 of 200 C clients ended in `AUTH_FAILED` with the right password, and never tried again. Version 0.2 did not do that.

**Cause.** [A C client that waits in silence](bug-c-writers-lost-their-batches.md) is sent answers to pings that it never sent. During a SASL login the library takes any frame for the next step.

**Fix.** While its last call is a step of SASL, a client is sent neither such an answer nor padding.

**Cost.** A login that outlasts the lease loses its connection, as in 0.2. The library then tries again.

**Test.** `SaslTest.theCLibraryIsSentNothingElseDuringASlowLogin`.
