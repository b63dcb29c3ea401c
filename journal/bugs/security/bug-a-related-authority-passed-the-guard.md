# A client could pass for a node if the two authorities were related

2027-01-09 · current

**Found by** a model, testing the guards of 0.4.

**How it showed.** The clients' `ca.crt` had a renewed certificate of the cluster's authority, or an intermediate one that it had signed. The server started, and a client's certificate took a backup.

**Cause.** The guard compared certificates. But trust goes by keys.

**Fix.** It refuses if one of the clients' authorities has the key of one of the cluster's, or is signed with it. Two intermediates of one root still pass, as long as the cluster's file lacks the root.

**What is left.** A server sees only its own files. It cannot know of an intermediate in between that neither has.

**Cost.** A server with such files no longer starts.

**Test.** `AuthoritiesTest.theClientsMayNotTrustARenewedOrAnIntermediateCertificateOfTheClustersAuthority`.
