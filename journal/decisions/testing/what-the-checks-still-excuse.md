# What the checks still excuse

2027-01-09 · current

**The problem.** A model that read 0.4 listed thirty places where a checker excused a broken promise, or a test had been made to pass one. [A first pass](checkers-with-fewer-excuses.md) mended some.
Here another model, which wrote no fix of the product, goes through them all, and tries to refute each reason for leaving one. T is a session's timeout. A *marked* test asserts the right behaviour, and is expected to fail.

## The checkers

Each test that is named with a new check has a spoiled record. It was run against the checker of 27f76804 too, which let that record pass.

| In 0.4 | Now |
|---|---|
| The recorder reset every link that lost frames. | Put right: it closes two in three in order. |
| Replies that a silent client's machine took were heartbeats. | Put right. |
| `bench rack-loss` allowed 120 s. | Put right: 5 s. |
| Benchmarks only counted live sessions that expired. | Put right: they fail. |
| By default, any stall stopped the clock of a cleanup. | Put right. |
| A fault of any one store node excused every stall while it lasted. | Put right for a node of a whole store that is killed, stopped or paused: only 3 s and 24 syncs at either end are excused (`aStoreHangsForAsLongAsOneNodeIsDown`, `orOneOfMoreThanOneStoreNode`). **Not done** for cuts, power losses, FoundationDB, and faults that meet. |
| A fault of a client's link made its last heartbeat later. | Stays, for an unanswered frame only. A held frame and a held answer leave the same record. |
| Slow disks got more than T + 5 s. | Put right. |
| The imitated clients were too gentle. | In part: see below. |
| A slow resumption counted for 2T/3. | Put right: T. |
| A persistent watch's repeats were only counted. | Put right for events that a zxid has confirmed. Others may come again, even after a drain, since a proxy's close proves nothing. |
| A live client could expire long after a fault of its server, and age for 0.75 s at each end of an outage. | Put right (`aSessionAgesAtTheEdgesOfAnOutage`). The last 0.5 s of an outage's record are left out, since the outage is then over. Only the model store's partial outages are declared. |
| Go without a list could wait for its second ping. | Stays for Go, which shows a repeat to its program. The reason, that nothing tells of a list to come, was **refuted for Node.js**, which hides one, and is now answered at once. Without the excuse, 1 of 80 seeds with pile-ups failed. `StalledListTest` has a marked test. |
| The simulator held the expirer's calls for 1 s at most. | **Tried, and taken back.** At 4.8 s, some 1,500 runs deleted nothing early, but one cleanup ended at T + 6.8 s, while two servers' calls were held. That would fail one build in ten. `HeldCleanupTest` has the case, marked. |
| It gave a lone store node no old disk. | Stays. Acknowledged writes are then gone, so every such run must break *durable*. `LoneOldDiskTest` and `SetBackStoreTest` check what can be had. |
| A cleanup's events were not checked against the ACL. | Put right. |
| With `--connect` the whole run was one fault. | Put right by `--fault-file`. That was tried on one run, and has no test. |
| All but two promises were undecided in an unfinished history. | Put right for whatever needs no tree (`anEarlyExpiryAStaleZxidAndAReplyOutOfTurnNeedNoTree`). The rest turns on unanswered writes, and such a history never passes. |
| Pings and Go's pieces could be answered out of turn. | Put right for pings. Go sends no further piece without that answer, so the order would cost an event. |
| Watches that kazoo drops, and frames that the official client never read. | Stays: its handshake and its list show that the client lost them. |

### Harder clients

| Trial | Seeds that failed | Cause | Kept |
|---|---|---|---|
| Go also stalls between two pieces, for up to T/2 | 0 of 150 with pile-ups | | Yes |
| Go's list stalls for up to 1.5 T while its pings go on | 15 of 150 | Two pings are taken for no list, so a reply passes its event. **No guide admitted that.** | As a marked test in `StalledListTest` |
| Lists are cut at 60 bytes where servers expect 160 | 28 of 30 | The known issue | As marked tests in `WatchListTest` |
| No empty piece after a full last one, where T is at most 4 s | 2 of 400 | The known wait behind a full piece, and the repeat at its end | No. Stock clients meet that with one long list in 3,000, and the checker would need two new excuses. |

The first seed with pile-ups also found that a Node.js client with a lock was never served, if its pings came 0.7 s late while it waited: `StalledListTest.evenIfItsPingsAreLate`.
One plain seed of 500 found an event that came twice on one connection, after a failed read ahead of a late list. Both are fixed.

## The tests

| In 0.4 they allowed or demanded | Now |
|---|---|
| That a paused client keep its lock | Put right: both deleted tests are back, and pass. |
| Lost events of persistent watches | Put right, and they pass. |
| The wrong order behind short pieces of a list | Put right, and marked. |
| A lock that outlives a small set-back of the store | Put right, and marked. |
| Expiries and late locks under a flood of sockets | Put right, and marked. |
| Late cleanups behind strangers, long paths, slow disks and new ACLs | Put right, and they pass. |
| Late locks while calls fail, a server lags, or a commit takes 2 s | Put right. They pass, but for the last, which is marked. |
| Three seeds that passed only since their runs had changed | `SlowCleanupTest` aims at two, with T + 5 s. The third still needs the operator to name the new nodes, which is a known issue. |
| A stranger's quota, and refused watches after crashes | Put right. The first passes, and the second is marked. |
| A starved write, a late container and a late TTL node | Put right. The first is marked, and the others pass. |
| A lone node's lost last moment | Marked. The reason stands: its disk is just what it was a moment earlier. |
| An import's unseen gap | Marked. **Refuted** for an import that follows a live ZooKeeper, whose count of nodes shows it. |
| A persistent watch's repeat | Marked. The reason stands: `nothingThatAClientSendsTellsWhetherItHasHadItsEvents` has both runs. |
| A first write that waits, with an outdated password | The reason stands. Frame for frame it is an abandoned connection's late write, and `AbandonedHandshakeTest` has both. An answer before the fence's commit would let that write land later. |
| No reply on a narrow link, in a drain | The reason stands. The reply is behind a longer one, at 1 kB a second, and the operator has bounded the drain. |
| No reply to one slow call of a client that does not ping | **Refuted.** It was said to trust its lock for too long, but the test's client owns none. `SocketFloodTest.ifItOwnsNothingItIsAnsweredWithinItsTimeout` is back. |
| 160 s for a backlog near the peak | The reason stands: 4 s of work at 97% need 129 s of the spare 3%. Only refusing work would be quicker. |
| A failover of 1.4 s, at syncs of 150 ms | The reason stands: a vote, the new leader's first entry and the write need three syncs or more, which leaves 50 ms of 500. |

## Other doubts

| Doubt | Outcome |
|---|---|
| A commit was once acknowledged without a quorum. | It had been sent while there was one. The test allowed any answer for 500 ms, and none later. Now no commit that is *sent* after the loss may be acknowledged, however soon. The seed passes, though it is another run by now. |
| Four complaints of an ephemeral after a close, and two late seeds | **Not settled.** The record did not keep the owners, and the seeds' commit is unknown. The project's own checker tests both in every run. |
| `Client.must` took most refused multis for done. | Put right. One test had relied on it, on purpose. |
| No test sticks only the order log's link. | Refuted. In `StuckLinkTest` that is the only link between the two followers' main loops when it sticks, since the data's is made on demand. |
| No test resets both subscriptions of a zone. | `ZoneTest.soItDoesAfterBothAreResetAtOnce` does. In 3 seeds of 20 the client settled outside its zone, and once with both in one zone. |
| The checker excused a hang of 15 s after many faults. | Only at syncs of 500 ms: `aRestartGetsOnlyTheTimeThatItsSyncsNeed`. |
| Nothing shows that the tests of 77 planted defects can still fail, and only `bin/nightly` has the second compiler. | **Not done.** Each defect must be written anew for today's code. |
