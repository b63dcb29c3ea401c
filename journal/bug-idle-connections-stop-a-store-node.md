# A stranger's idle connections stopped every store node

2027-01-05 · current

**How it showed.** Anybody could open connections to the store's port, with no certificate, until the node had no file descriptor left. Half a second later it exited.

**Cause.** Only the port for clients bounded its connections. And measuring the disk's free space opened the mount table each time, whose failure counted as the disk's. Any other file would have failed next.

**Fix.** The store's port and the servers' peer port keep at most 1,024 connections that have sent no frame, or an eighth of the descriptors if that is less (`Strangers`). The address with the most loses its oldest, so a flood does not
push out a real peer. The port for clients leaves 256 descriptors spare, since in `dev` it shares them with a store. Measuring the disk needs none any more.

**Cost.** A server refuses clients slightly before its descriptors run out. A flood from a peer's own address, or from over a thousand addresses, can still delay that peer's new connections while it lasts.

**Tests.** `StrangersTest` and `AddressQuotaTest.aPortLeavesTheProcessSomeDescriptors`.
