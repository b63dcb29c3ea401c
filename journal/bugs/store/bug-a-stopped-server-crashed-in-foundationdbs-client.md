# A stopped server crashed in FoundationDB's client

2027-01-09 · current

A model, testing the operator's tools, once saw a server die of SIGSEGV in a network thread of `libfdb_c`, as a promotion stopped it. It was ending anyway, but left a crash report and the wrong status.

**Cause,** by reading. The JVM's halt runs the destructors of native libraries. An orderly stop ends the client's threads first, but a loop that throws halted at once.

**Fix.** It calls `_Exit`, which runs none. To stop those threads first could hang a process that must end.

**Test.** `HaltTest`, with a destructor that aborts. We did not repeat the crash itself.
