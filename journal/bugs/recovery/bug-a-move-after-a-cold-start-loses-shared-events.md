# A move after a cold start loses a listener's shared events

2027-01-10 · current

**It is open.**

**Who found it.** A model, trying a stricter checker on fresh seeds: one of 40 with `--cut-over PROMOTION`.

**How it showed.** A Go client lost its connection as two zones went down, and the standby was promoted before it was back. Its next two connections ended before it had an event. On the third it silently got none of its events from before the promotion.

**Cause, shown by printing in that run.** A session that has had no heartbeat since the store started cold has a *limit*: a client that has seen a later zxid must not resume. `WatchLoad` copies its watches, but starts it by `Items.start`, which keeps that limit in the heartbeat's field for what the client has received. `SessionAttach` takes it at its word. So the shared feed is trimmed past the client's events, and the replay sees no gap.

**No fix was built.** The obvious one is to take nothing from a loaded heartbeat at the first attach. By reading, that expires a live client: an idle listener's last reply is older than what the old store had rightly trimmed. The load must keep both numbers, and a heartbeat has room for one.

**Test.** `MovedWatchTest.evenIfItWasAwaySinceAColdStart` is expected to fail, after a move and after a promotion. The test before it is the control.
