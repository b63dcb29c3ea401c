# Once an overload's clients begin to leave, their reconnects keep it collapsed

2027-01-10 · current

**It is open, and no fix has been tried.** A model found it while [combining the limits](../../experiments/combining-the-limits.md), which has the steps.

**How it shows.** Warm servers level off in an overload. But once something has kept clients waiting for 2T/3, hundreds leave each second, and that did not end in any run while the load lasted. There are 8,000 or 9,000 sessions with T = 10 s, and each server has one core.

| What sets it off | Offered a second | Done a second: before; after | Expired |
|---|---|---|---|
| Nothing: a step in the load after 45 s of warming up | 220,000 | 22,000; 23,000 | 0, and nobody left |
| Such a step after 35 s, on servers that were slower | 200,000 | 15,000; 2,400 to 11,000 | 6 of 50 stock Java clients, and at least 3 others |
| Such a step after 10 s | 200,000 | 5,700, all on offer; 3,200 to 5,100 | 0 |
| **ZooKeeper** in that last case, on the same three cores | 200,000 | 5,800; 23,000 to 35,000 | 0, and nobody left |
| A step after 20 s, over TLS | 60,000 | 11,600; 1,400 | Thousands, but the disks were slowed just before the first was told |
| One of three servers is killed, on shared cores | 90,000 | 26,000; 4,700 to 11,000 | 0 |
| The whole store is killed and started | 60,000 | 21,000; 2,300 to 4,600 | 0 |
| A step with 16,000 sessions, and then a lost rack under 5,000 listeners | 100,000 | 11,000; 150 to 1,600 | 6% of the 8,000 busy sessions and 76 listeners, and more gave up |

**The cause** is a guess from reading, and from the clients' stories: many were welcomed after seconds, and then got no frame at all. Cold code on one core starts it, and a resumption costs far more than the calls that it drops.
`EventLoop.runIo` reads every ready socket in each turn, and gives the tasks a millisecond unless the turn has read 16 MB or a line waits. Thousands of small calls take long to read and weigh little, so the answers may be left too small a share. We have no profile of a collapse.

**A fix to try.** Give the tasks their share by the time that the sockets took. Refuse a call that cannot be answered before its client leaves, so that it hears something.

**The test.** There is none yet.
