# Every cold start may be a rollback

2027-01-10 · current

**Found by** a model, reading the known issues of 0.5.

**How it showed.** The volumes of three store nodes were put back to snapshots. A client resumed a session whose lock was gone, and the lock's next holder got a lower token. A server that had stayed up saw the loss, exited, and after its restart gave the same sequential names again.

**Cause.** [A snapshot has every byte of a disk](../../bugs/recovery/bug-a-set-back-store-needed-an-option.md#what-no-rule-can-mend), so it looks like that disk after a loss of power. We had taken that proof to cover everything. But it covers only names, of which each jump uses up a share. Zxids go by time, so a jump to the tree's ceiling uses up nothing, and can be made every time.

## The fix

1. **The store signs every cold start** (`ColdStart`). A majority synced whatever was committed. So a leader commits a `Restart` if most voters have started since it last saw a commit, and aborts what had read before. The lone node's rule was this one for a majority of one. [As on a lone node](../../bugs/recovery/bug-a-lone-nodes-old-disk-kept-sessions.md), a client that shows a zxid from after the sign, with a heartbeat from before it, is told that it has expired. Nobody else is.
2. **No watermark passes the sign until zxids have jumped** (`ColdStartRecovery`). They go to the ceiling, or as far as the store's last date and its age allow if the tree was above that. A server then moves the sign to a key of its own, so later servers make no jump. The last seven are kept. No branch begins, so an archive and a standby go on.
3. **A server that has seen the lost history reports it** before it exits. It sets the `Loss` key for the last sign before a version that it has seen, and all goes on as after a force. It sets none if a loss is signed or has been settled since, so several witnesses make one loss.
4. **Every command asks FoundationDB for its restores,** as only a starting server did. A backup, an export or a standby could otherwise take a set-back tree for the old branch.

| Other option | Verdict |
|---|---|
| Sign if no voter of the election has stayed up or has a crash mark. | It misses two snapshots beside a node that stayed up and was behind, and needs a new vote. Counting starts needs no message. It also signs when most voters have only crashed, which is an outage anyway. |
| Sign at every election. | Each fail-over would then wait for a jump and a round of heartbeats. |
| The store jumps by itself, in the sign's entry. | It has no wall clock, and does not know the tree's year. |
| Jump only by the age of the last date, and not to the ceiling. | An old primary would stay below its promoted standby. But the lost history may itself have jumped to the ceiling, after a force or a witness's report, and a second rollback would then set tokens back. |
| Jump from the sign's version, by that age. | A store that has run without servers would count that time twice, and pass its ceiling. |
| Make new ephemerals wait after each cold start. | It would stop locks for 40 s after every loss of power. |

All of these were decided by argument.

## A new session expired at once

After a start on an old copy, a session that was granted in the first moments was hung up on and told "expired". Its handshake had read after the jump and before the settlement, and then waited for the watermark. It was decided at that old version, which became its epoch, and the settlement had just ended all epochs through its own later version. Now no transaction is decided at a version that a settlement has voided (`ReadTrip`). The log also blamed `force-rejoin` for every loss, and now names no cause.

## Wrong guesses

- We took the store's client for the only witness. It notices a log that is shorter than one it has seen. But once another server has made the jump, the new log is the longer. So a server's tail also ends the process at a new sign that lies before its watermark.
- We first settled a sign in its place, by one more byte. On real processes a server that had been paused through a rollback then served on. It had seen the first start on that snapshot, and the second start left the very same sign. A settled sign now has the version of its settlement. Its place was unsafe too: the store chooses one of seven by its term, and with several voters terms rise by any step, so the next start could have replaced it.
- A witness that finds nothing to report must commit all the same. Nodes answer reads before their first leader has signed, and only a commit shows that the read was late enough.
- A test signed a restart by an ordinary commit, a little after it had chosen the version. Servers rightly took that for a loss. The model store now signs in one step.

## Cost

- A cold start takes a read, an entry for the jump and a commit more, and each connection's first reply waits for a heartbeat. Elections and restarts in turn cost nothing.
  We killed three store nodes under a running server, deleted their marks, and timed a lock's holder from the election to its next write. In six starts each, taken in alternate runs, that took 0.39 to 0.75 s, and 0.49 to 0.82 s on 0.5. The load average was about 55 on 32 cores, so no difference shows. The session and the names went on. In one more run an archive had no gap after three such starts, and a standby was promoted with nothing lost.
- A tree's zxids now follow its ceiling, at about twice the store's own rate. No jump goes past 2^62, so the jumps end 11 years after the tree's 1 January, and 21 years of numbers are then left.
- A clock that is ahead costs at most a year of the ceiling at a start. So a snapshot that is older than a year needs `reopen --set-back`.
- **An old primary that is started again after a forced promotion, with its servers, gives out higher tokens than its promoted standby,** until it is stopped. They used to be lower. It cannot tell that start from a rollback, and [the guide](../../../docs/recover/standby.md#promote-it) already said to start no server there. [A copy now leads its original](a-copy-leads-its-original.md), which mends that.
- A restore has less slack for a clock that is behind, since the tree may have been at its ceiling at its last cold start.
- If a witness reports late, the servers that have served since exit once, as after any loss that is older than their watermark.

## What stays

Without a witness names repeat. The holder of a lost lock trusts it until it reconnects or its timeout has run, and only its token stops it meanwhile. A client that heard of lost writes only by events shows no zxid of them, and keeps its session. FoundationDB signs nothing. Steps 2 and 3 wait for the format of 0.6.

## A second attempt at the names

The disks cannot tell, so either every cold start skips names or something outside them must speak. We built only the last of these.

| Option | Verdict |
|---|---|
| Skip a margin for the time since the store's last date. | An outage of a minute skips 10 million, so 70 of them take a third of all names. A standby and an archive would have to learn each offset, which is a fork. |
| Skip under each parent only twice what its lifetime's average gives for that time. | It uses little up, but it clears no burst and no parent that the lost history made, and it still changes counters outside the stream. |
| Believe a client that shows a zxid from the lost history. | It is the commonest witness. But any client can make a zxid up, and would then end everybody's session and fork the archive after each loss of power. It may also come after the first name has repeated. |
| Let a reader report a fork that it finds when it is next started. | That may be days later. The names have repeated by then, and the report would still end every session. |
| **Let every command report a loss that it outlives, as a server does.** | Chosen. An archiver or a standby often runs on a machine that is not rolled back. Its link sees a shorter log only until a server has made the jump, so it must reach the store first. |

`SnapshotRollbackTest.norDoesAnArchiverThatOutlivesOne` shows that. With no witness at all, `SetBackStoreTest.noNameComesAgainAfterASnapshotIsPutBack` is still expected to fail.

**Tests.** `ColdStartTest` for the store, `RollbackTest` for the servers, `SnapshotRollbackTest` on real processes, and `FoundationDbSetBackTest` for the commands.
