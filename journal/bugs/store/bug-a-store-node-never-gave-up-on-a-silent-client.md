# A store node never gave up on a client that had gone silent

2027-01-10 · current

**Found by** a model, testing the loss of most servers at once.

**How it showed.** Seven of eight servers vanished without closing their sockets. After 222 s of ordinary writes two store nodes had run out of heap, and no write was answered.

**Cause.** A node pushes every round to its subscribers. Keep-alive probes do not run while data wait, so Linux gives up on a vanished machine after about 15 minutes, and on a frozen process never.
The only bound was on unread bytes, and each small push took far more heap than it counted for. That second cause lay in the link, and has a fix of its own.

**Fix.** A node closes a client's link that has been full for 10 s, in which no call has come and what waits has never shrunk. A live client asks for an echo four times a second, and one that wakes makes a new link.
Time in which the node is paused, or too busy to read the client's calls, does not count.

**Not chosen.** To go by the echoes alone. A node stops reading from a client that has 4 MB to take, so a slow one would lose its link. To ask the kernel what the peer has taken: a frozen process's machine goes on answering.

**Cost.** A server that was paused for over 10 s under load connects again.

**Test.** `SilentClientTest`.
