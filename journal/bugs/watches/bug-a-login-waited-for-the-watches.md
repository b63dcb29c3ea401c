# A client with SASL and many watches was never served again

2027-01-06 · current

**How it showed.** A tester of the stock clients killed the server of a Java client with SASL and 200,000 watches, on slow disks. Nine handshakes were answered in the next minute, but no request, while the session kept its locks.

**Cause.** That client sends no ping until it has logged in, and its login waited for the session's subscriptions to be restored. That outlasted its lease, and each new connection began again.

**Fix.** A login needs nothing of the store, so it is answered while the watches are being restored (`Session.proveWhileRestoring`).

**Test.** `SaslTest.aLoginDoesNotWaitForTheSessionsWatchesToBeRestored`.
