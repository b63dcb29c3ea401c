# Slow disks send healthy listeners on

2027-01-09 · current

**Found by** a model, running the load of [an old bug](bug-shared-feed-outgrew-its-trimming.md) again. It is **open**.

**How it showed.** Nine clients only listened to 8,000 events a second, with syncs of 250 ms. In 250 s each was made to reconnect three or four times, and got about 1.8 times its events. None expired, and no write was refused. The store held up to 353 MB of 564. On 0.4 none reconnected, and it held up to 147 MB.

**One cause, by reading.** `LogPacker` commits one pack of 64 kB at a time, so a fold outlasts its round, and `Retention` sends the listener on.

**A failed attempt.** [The patch](folding-many-packs-at-once.patch) commits up to 64 packs together. On real processes, on a busy machine, seven of the nine had still been sent on after 107 s. By reading, the [bound of a million events](bug-a-fast-listener-expired.md) would still send these listeners on.

**Test.** `SlowFoldTest` is expected to fail.
