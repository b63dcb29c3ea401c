# Testers tried to break the system, and then each fix

2027-01-06 · current

People who had written none of the code attacked real processes, with clients and checkers of their own, which are not in this repository. The machine had 32 cores, and a load of 55 to 200.

## Three testers, at `666f70a1`

| Part | Found |
|---|---|
| The core, and [all 62 promises](../decisions/testing/promises.md) | An abandoned handshake [expired a live session](../bugs/sessions/bug-an-abandoned-handshake-expired-a-live-session.md), and another [dropped a live client's watches](../bugs/watches/bug-a-late-handshake-dropped-live-watches.md). Both came from this version's fixes. |
| Stock clients | [A login that waited for the watches](../bugs/watches/bug-a-login-waited-for-the-watches.md), [a cache that was refused its watches](../bugs/watches/bug-a-restarted-cache-was-refused-its-watches.md), [crowds of C clients](../bugs/clients/bug-c-client-hangs-during-a-batch.md), and [Go's unknown error](../bugs/clients/bug-go-client-got-an-unknown-error.md). |
| The operator's tools | [An import that lost writes](../bugs/migration/bug-import-counted-an-old-list-of-members.md), [a fixed password that holds up writes](../bugs/clients/bug-a-fixed-password-held-up-writes.md), persistent watches across a restore, and [a client's certificate on a node](../bugs/security/bug-a-node-took-up-a-clients-certificate.md). |

The check of the promises made 62 runs of 34 scripts. It found no lost write, stale read, double lock or node that stopped by itself. 51 promises held, ten were broken, and P54 was not checked.

| Broken | By |
|---|---|
| P3, P5, P6, P7, P10, P25 | The two abandoned handshakes, and the known repeats to persistent watches and Go clients. |
| P11 | Syncs of 500 ms: 58 of 444 locks were late, up to T + 7.2 s. Beside greedy clients, T + 8.4 s. |
| P12, P56 | Three cores for a whole cluster: T + 15.5 s, and a wait of 3.5 s. Both held on six. |
| P19 | A saved first password, with no pings. |

Two runs were void, and several had false alarms from the scripts, which changed between runs. P36 took 6.2 and 6.8 s where "about 4 to 6" is promised. The tester raised its limit from 6.6 to 7 s after the second, so we do not count that promise as shown.

## Attacks on the fixes

Each group of fixes then had a new tester for half an hour. **Every group had at least one hole, and most had caused a new bug.** The bugs' own entries have the numbers.

| Fix | What it had broken | Then |
|---|---|---|
| The import's members | An edited `zoo.cfg` lost writes, in three ways. | Mended. |
| Shedding without a deadline | Shedding stopped for an hour. | Mended. |
| What a force gives up | A late forfeit destroyed every copy of a partition. | Mended. |
| Packed events | Listeners filled the store. | Bounded again, at the price of a known issue. |
| A stranger's quota | Accepted limits were not enforced. | Undone. |
| Handshakes behind a flood | Live clients expired. | Partly undone. |
| Expiries on slow disks | Large cleanups were later. | Mended. |
| Crowds of C clients | A short stall disconnected them. | Mended. |
| Persistent watches after a load | Plain writes filled the store. | Undone. |
| The bound on listeners' events | A modest listener was expired, and a slow one lost events over two reconnects. | [Open](../bugs/watches/bug-kept-events-filled-the-store.md). |

The last changes to the import's members, to the flood's dates and to C clients' batches have not been attacked again.

## The last check

Somebody else ran all 34 scripts and one more on `99fd7eb8`, unchanged, on 22 cores at a load of 29 to 149. Two changes to the code came later. One undid the logging after a load, and the other lets an import watch an open log for longer.

**No acknowledged write or event was lost, and no read was stale.** Both abandoned handshakes now do no harm. P54 was not checked.

| Broken | By |
|---|---|
| P6, P7, P20 | The known repeats to persistent watches, and [two wider cases for Go](../bugs/watches/bug-go-client-gets-events-again.md). |
| P11 | Slow disks: 15 of 436 locks, up to T + 5.7 s. A server that lost 30% of its packets: 3 of 219, up to T + 5.4 s. Greedy clients: 1 of 348, at T + 5.5 s. |
| P19 | A saved first password, with no pings. |
| P28 | 0.57 s after the leader froze. |
| P36 | 6.5 s, where the script allows 7. |

One live session expired after two faults of servers in a row, which no promise covers.

On FoundationDB, the tests of chaos, of an upgrade and of the comparison with ZooKeeper passed on the same commit. [One of the import's failed](../bugs/migration/bug-import-of-a-running-zookeeper-is-served.md).
