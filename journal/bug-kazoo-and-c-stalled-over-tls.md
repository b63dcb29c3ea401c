# kazoo and the C client stalled over TLS

2027-01-06 · current

A tester of the clients found this, with no fault at all. Over TLS, kazoo took a third of its timeout to set a node that it watched, and the C client lost its connection. Version 0.2 has it too.

**Cause.** The frames of one turn shared a buffer, and so a TLS record. Both libraries wait for the bare socket, and then read one frame. The others lay decrypted inside OpenSSL, while the socket was empty. ZooKeeper flushes each frame by itself, so they have never had to look there.

**Fix.** On the port for clients, each frame is a buffer of its own, and Netty is told not to join them. Each counts for 400 bytes more until it has left, so that a peer that reads nothing can hold no more memory than before. Links between nodes are unchanged.

**Cost.** A record for each frame: 22 bytes and one encryption more. That has not been measured.

**Test.** `TlsTest.noRecordForAClientGoesOnAfterTheEndOfAFrame`.
