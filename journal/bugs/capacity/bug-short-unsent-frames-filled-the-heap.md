# Short unsent frames filled the heap

2027-01-10 · current

**Who found it.** A model, testing the core at its limits.

**How it showed.** 500 listeners stopped reading under 300 writes a second. In 35 s the server's heap was full, though its budget saw nothing. Pushes to vanished servers did the same to store nodes.

**The cause.** Behind a full socket each turn's frames were a write of Netty's, which takes 370 bytes for an event of 37.

**The fix.** Behind 16 such writes a link packs its frames, and gives them to Netty when those have left. To charge each write instead would have closed slow clients ten times as soon.

**Test.** `GreedyPeersTest.aTrickleForAPeerThatDoesNotReadIsPackedAndArrivesInOrder`.
