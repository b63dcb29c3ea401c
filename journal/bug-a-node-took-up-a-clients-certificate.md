# A node took up a certificate that was good only for a client

2027-01-06 · current

**How it showed.** A tester of the operator's tools renewed a node's certificate with one whose only purpose was `clientAuth`. The node logged that it had reloaded it, and from then on nobody could connect to it.

**Cause.** A reload checked only that other nodes would accept the certificate from a client.

**Fix.** On every port, it also checks that the certificate's key usages allow a server (`TlsFiles.mayServe`). If not, the old one stays in use.

**Test.** `CertificateReloadTest`.
