# A drain, a limit or a ban cut Node.js off in the middle of a frame

2027-01-10 · current

**Who found it.** A model testing the stock clients.

**How it showed.** Four Node.js clients held locks (T = 10 s), and read values of 100 kB over 100 kB/s each. After a drain, a limit's hang-up or a ban of 2 s, none was served again. They lost their locks untold.

**Cause.** Node.js keeps a torn frame for its next connection. [The earlier fix](bug-node-was-cut-off-in-mid-frame.md) covered one ending of fourteen. A drain went on answering until its process ended. The link and the kernel also held some 700 kB, which is as long as a whole drain at that rate.

**The fix.**

- Every close passes `ConnectionState.closeBetweenFrames`. If the client may keep a torn frame and has bytes to take, the connection is served no more, its output ends, and it stays until the client closes or the session is due.
- Such a client's link, and its kernel buffer, are given 64 kB each and not 256.
- A drain moves those that are behind first, and stops answering one that is still behind after a second.

**Not chosen.** The half-closed phase, which the earlier fix used, renews the lease and may begin calls. A banned client that never closed could keep its lock, and a call could take effect after a limit's hang-up.

**Cost.** In a drain such a client loses the rest of its batch after a second. A resumed Go client cannot be told from it. What the shorter queue costs a fast link was not measured.

**What is left.** A server that is out of memory (`OVER_BUDGET`) still aborts, since to finish the frame would keep the memory. So does a crash, and a drain whose last frame needs longer than the drain has.

**Tests.** `ConnectionStateTest.noOtherEndingTearsAFrameThatItsClientWouldKeep`, and the rows with `STILL_DRAINING`. A simulated link cannot tear a frame.
