# Racing the early cleanups

2027-01-10 · current

A model that had not written them tried to break three changes: cleanups that are prepared early and sent again, shared scans on FoundationDB, and the recount of a quota after a cleanup has raced a set. It found no bug that they had bred, and [an older one](../bugs/sessions/bug-sets-under-a-quota-made-a-lock-late.md).

[The script](racing-the-early-cleanups/last.py) lets sessions die on three real servers, which share four cores with their store. Around the moment at which they are due, some owners come back, and others add one-shot and recursive watches and set data and ACLs. It checks that an owner keeps all its znodes or has lost all before it is told, that none goes before T or before its event, that each watch fires once, and the parents' Stats, the quota and the containers.

| Store | Rounds, mostly one of each | Last znode gone |
|---|---|---|
| Built in | 700 to 900 sessions, also with 10 kB znodes. Sessions of 2,500 or 3,000 znodes. 200 closes right after a create. | T + 2.8 s |
| Built in | A server killed at T + 1.4 s, or paused for 3 s at T + 1.55 s. A store node paused for 1 s. | T + 3.1 s |
| Syncs of 300 ms | 700 sessions. Large sessions, all of which came back in time. | T + 3.6 s |
| FoundationDB | Racks, large sessions, paths of 3 kB, closes, a paused server | T + 3.1 s |
| FoundationDB | The same kinds, but for long paths and the paused server, while one of two commit proxies is paused for 0.9 s at a time | T + 4.7 s |
| Stores and one server of 0.6 | A rack, large sessions, a killed server, six clients that keep setting six ephemerals | T + 2.9 s |

No check failed but the deadline in the older bug, and once the script's own, which expected a container to go that had never had a child. Beside a rack that was decided early, another session's close took at most 0.25 s on quick disks.

**What this does not show.** The paused proxy should make commits hang while others pass, but no metric counts the copies, so none was seen. No quota was ever wrong at the first look, and none was large enough for a walk of over 5 s.

**A lead, from reading,** which [proved right](../bugs/sessions/bug-a-cleanup-that-was-sent-again-counted-no-conflict.md). Once a copy has been sent, every abort is reported as an unknown outcome. So if each attempt of one cleanup is passed by other commits, it never counts a conflict, and never stops depending on new watches. That needs a store that is always slow with just those commits.

**The changed tests** are as strict as before. Two lost only their marks as expected failures. `CleanupMemoryTest` holds ten commits of a session for one, with the same bound, and an eleventh copy could only make it read more.
