# kazoo and the C client stalled over TLS

2027-01-06 · current

A tester of the clients found this, with no fault at all. Over TLS, kazoo took a third of its timeout to set a node that it watched, and the C client lost its connection. Version 0.2 has it too.

**Cause.** The frames of one turn shared a buffer, and so a TLS record. Both libraries wait for the bare socket, and then read one frame. The others lay decrypted inside OpenSSL, while the socket was empty. ZooKeeper flushes each frame by itself, so they have never had to look there.

**Fix.** On the port for clients, TLS is handed one frame at a time (`FrameSplitter`), and told not to join them. Links between nodes are unchanged.

**A first fix** gave each frame a buffer at once, and counted that memory. An attack on it found that one multi's events then made the server hang up on 36 of 60 clients that were reading. Frames now stay packed until the socket has taken the 64 before them.

**Cost.** A record for each frame: 22 bytes and one encryption more. On a crowded machine a burst of 720,000 events to 60 clients took 13 to 17 s, where it had taken 4 to 6.

**Tests.** `TlsTest.noRecordForAClientGoesOnAfterTheEndOfAFrame`, and `FrameSplitterTest`.
