# A node took up a certificate that was good only for a client

2027-01-06 · current

**How it showed.** A tester of the operator's tools renewed a node's certificate with one whose only purpose was `clientAuth`. The node logged that it had reloaded it, and from then on nobody could connect to it.

**Cause.** A reload checked only that other nodes would accept the certificate from a client.

**Fix.** On every port, it also checks that the certificate's key usages allow a server (`TlsFiles.mayServe`). If not, the old one stays in use.

**Attempts to break it.** A key on P-521, and Netscape's old mark of a client, still got through. So a node's files are now tried against themselves in a real handshake, in memory (`TrialHandshake`).
That cannot be done for the other ports, whose clients' authorities and engines we do not know.

**A restart** still took such a certificate, and the node then ran where nobody could reach it. Reading the fix found that. Now a store node refuses to start with one, and so does a server whose client port has one and allows no plaintext.
The rest only gets a warning, since the node serves without it: a server's port for its peers, the HTTP port, and a client port that allows plaintext. A command needs only a client's certificate.
The cost is that a server no longer starts with one even if all its clients skip the check.

**Tests.** `CertificateWatcherTest`; `CertificateReloadTest`.
