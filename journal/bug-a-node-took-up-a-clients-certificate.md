# A node took up a certificate that was good only for a client

2027-01-06 · current

**How it showed.** A tester of the operator's tools renewed a node's certificate with one whose only purpose was `clientAuth`. The node logged that it had reloaded it, and from then on nobody could connect to it.

**Cause.** A reload checked only that other nodes would accept the certificate from a client.

**Fix.** On every port, it also checks that the certificate's key usages allow a server (`TlsFiles.mayServe`). If not, the old one stays in use.

**Attempts to break it.** A key on P-521, and Netscape's old mark of a client, still got through. So a node's files are now tried against themselves in a real handshake, in memory (`TrialHandshake`).
That cannot be done for the other ports, whose clients' authorities and engines we do not know. A start has no older files to fall back on, and takes what it finds.

**Tests.** `CertificateWatcherTest`; `CertificateReloadTest`.
