# What no server can tell of sessions

2027-01-09 · current

These known issues have two runs that look the same and need different answers, or lack the means. T is a session's timeout.

**A C client's long batch.** Behind a proxy, a live client and one that was paused after its last call both send nothing and take every byte. The second must lose its lock by T + 5 s. The first trusts its lock for 2T/3 after any frame, so no reply may leave after T/3 + 5 s. A longer batch thus costs the connection, or one of those promises. We stop at T/3 + 1.5 s, and keep the rest for the cleanup.

**kazoo and Node.js that are behind in reading** ping only T/3 after they have read everything. While replies lie in their own sockets, they look like paused processes, and the same sum holds.

**kazoo's login.** It takes any end of its connection during SASL for a wrong password. A dead process's kernel ends the connection, and no code of ours runs then. The last reply depends on the client's nonce, so it cannot be sent ahead. A second process that held the sockets could crash as well.

**Floods.** Let a handshake wait 9.6 s to be read, at T = 10 s. A dead client's lock must be gone 15 s after it was sent. A live Java client sends its next after up to 8 s, which is read at 17.6 s. At 15 s the two look the same. We keep the live one's session, since the deadline then still holds from the store's last heartbeat. Only shorter waits help, and before its TLS handshake a client's socket looks like any other from its address.

**Failing calls.** With a share p failing, a round needs ln 4 / ln(1/p) copies: 9 at 85%, and 28 at 95%. Some share must count as an outage. We [tried 93%](bug-locks-stayed-while-most-calls-failed.patch) in virtual time. Locks then went by T + 5.0 s at 85%, where they take up to T + 8.7 s. But 2 and 12 of 60 live clients expired with 92 and 95% of reads failing, so we kept 85%. Even a bound of 97% left locks until T + 6.0 s or more at 95%.

**Very short outages.** A store that is out half of the time, in short spells, serves its clients. If those spells did not count, a dead client's lock would stay for 2T. Sessions therefore age, and clients that keep trying outlast it (`ExpiryClockTest.theLivingOutlastAStoreThatFlaps`).

**A lost rack on four cores.** With six nodes and 6,000 clients on them, its last node went at T + 5.3 and 5.9 s with syncs of 120 ms, and at T + 6.7 s on quick disks. The first run had no conflict. In the two with slow disks, all processes used 22 and 24 s of processor time in 6.3 and 6.7 s. The compilers of the cold JVMs took 41 and 43% of that. The threads that end sessions ran for 1.9 s, and waited 12 and 13 s for a core. So the cores are the limit, and not the disks.
