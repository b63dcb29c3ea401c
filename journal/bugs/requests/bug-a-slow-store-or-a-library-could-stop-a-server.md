# A slow store, or a library's exception, could stop a server

2027-01-10 · current

**Who found it.** A model that reviewed 0.6, by reading. Neither was seen on real processes.

**How it showed.** In virtual time, a count of descendants whose fresh reads ended as too old three times broke the invariant that a session's reads never go back in time. FoundationDB's fresh reads can end so.

**Causes.**

- A read that has outlasted three versions is refused, at the version of its last view. A view whose first trip failed has none, so the refusal had version 0.
- Every `IllegalStateException` passed for a broken invariant, which stops the process. Libraries throw those too, and so does a damaged compressed value. A client that repeated such a request would have stopped one server after another.

**Fix.** A first trip that is too slow does not count against the read, which waits for the store. A broken invariant has a type of its own, `Invariant.Broken`.

**Cost.** None.

**What is left.** By the same reading, a handler of the HTTP port outlives its connection, so the limit on connections does not bound the handlers. To interrupt it could close a file that it is writing.

**Tests.** In `CrashedRequestTest`: `aReadWhoseFirstTripsAreTooSlowWaitsForTheStore`, and the one before it.
