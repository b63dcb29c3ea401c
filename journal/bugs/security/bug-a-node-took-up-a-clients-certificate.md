# A node took up a certificate that was good only for a client

2027-01-06 · current

**How it showed.** A tester of the operator's tools renewed a node's certificate with one whose only purpose was `clientAuth`. The node logged that it had reloaded it, and from then on nobody could connect to it.

**Cause.** A reload checked only that other nodes would accept the certificate from a client.

**Fix.** On every port, it also checks that the certificate's key usages allow a server (`TlsFiles.mayServe`). If not, the old one stays in use.

**Attempts to break it.** A key on P-521, and Netscape's old mark of a client, still got through. So a node's files are now tried against themselves in a real handshake, in memory (`TrialHandshake`).
That cannot be done for the other ports, whose clients' authorities and engines we do not know.

**A restart** still took such a certificate, and the node then ran where nobody could reach it. Reading the fix found that. Now a store node refuses to start with one, if the trial handshake fails too. The other ports get a warning. A command needs only a client's certificate.

At first a server refused to start as well. A tester of that fix showed that kazoo, Go and Node.js accept an RSA certificate without `digitalSignature`, so an upgrade stopped where 0.2 had worked. For the same reason a renewal may now lack what the certificate in use lacks.

**Tests.** `CertificateWatcherTest`; `CertificateReloadTest`.
