# A stranger's idle connections stopped every store node

2027-01-05 · current

**How it showed.** Anybody could open connections to the store's port, with no certificate, until the node had no file descriptor left. Half a second later it exited.

**Cause.** Only the port for clients bounded its connections. And measuring the disk's free space opened the mount table each time, whose failure counted as the disk's. Any other file would have failed next.

**Fix.** The store's port and the servers' peer port keep at most 1,024 connections that have sent no frame, or a sixteenth of the descriptors if that is less (`Strangers`). The address with the most loses its oldest, so a flood does not
push out a real peer. The HTTP port has such a share too, of up to 2,048. The port for clients gets what those shares leave, less 256 (`Descriptors`). Measuring the disk needs none any more.

**The first fix fell short.** Each port was bounded as if it were the only one, and the HTTP port by a constant. With a limit of 1,024, idle connections to the four ports of `dev` took every descriptor.

**Cost.** A server refuses clients when it still has about three sixteenths of its descriptors, or 4,352 at most. The JDK's HTTP server reads its bound once, so a limit that is lowered on a running node does not narrow that port. A flood from a peer's own address, or from over a thousand addresses, can still delay that peer's new connections while it lasts.

**Tests.** `FloodedPortsTest`, `StrangersTest` and `AddressQuotaTest.aPortLeavesTheProcessSomeDescriptors`.
