# The expiry clock on a store that is slow or partly out

2027-01-05 · current

## Problem

[The first clock](time-and-expiry.md) sent one tick at a time, and counted at most 500 ms for each. An independent check of
`c05ab9a` gave us two failures. With 350 ms added to each fsync and a timeout T of 30 s, a dead holder's node lasted T + 15 s, where
ZooKeeper's lasted T + 0.4. And with FoundationDB's shards of session state and feeds out, ticks went on committing, so 7 of 10
live sessions expired while every server said that it was ready.

## Options

We measured the first and the last of these, in virtual time over the model store (`ExpiryClockTest`). The figure is the worst
of eight moments of death, from the last request until another client hears of the delete. A commit takes one to two syncs.

| time past T | 350 ms syncs, T = 10 s | 350 ms, T = 40 s | 500 ms, T = 40 s | 900 ms, T = 15 s | 900 ms, T = 40 s |
|---|---|---|---|---|---|
| one tick at a time | 10.6 s | 19.8 s | test failed | test failed | test failed |
| **overlapping ticks, with the longest wait left out** | 2.9 s | 3.1 s | 4.0 s | 6.3 s | 6.7 s |

- *Count every tick that succeeds in full.* A failover that holds commits for three seconds would then age every session by three.
- *Let the 500 ms grow with recent commit times.* A window of "recent" that is short loses time in every period, which again grows
  with T. One that is long counts a second stall in full against sessions that had nothing to do with the first.
- *Overlap ticks and nothing more.* That is enough while syncs take under 500 ms, but confirmations come in bursts, one for each sync.

For a partial outage there were three ways.

- *Ask the store to touch every replica set.* FoundationDB cannot: its commits succeed while its storage servers are down.
- *Probe each silent session's own keys.* An outage before the probing began would still count against it.
- **Have each tick write and read a sample** of what sessions need.

## Choice

A tick leaves every 100 ms, whether or not the last has come back. It clears eight keys that are never there, at random places among
the sessions. At its commit's version it reads those, the same places among the heartbeats, the ends of a sixteenth of the feeds, and the few
keys that every reconnect needs: 37 small reads in all. A tick is tried until it succeeds, and ticks are confirmed in order. So one sample that
meets the part that is out stops the clock until that part is back, and the server stops being ready.

A wait between confirmations counts in full, unless a call failed or it took over 5 s. But from each versionstamp's age the longest wait
since is left out. One stall therefore costs a session nothing, and a slow store costs an expiry one wait, however long T is.

On real processes (`af1db91`: three store nodes, three servers, a busy shared machine, one run) with 350 ms added to every fsync, a write took 1.0 s and the
lock went at T + 3.7 s.

The price is that a dead client's lock stays while any sampled part is out, even if its own keys are not.

### On a real FoundationDB

`FoundationDbPartialOutageTest` puts chosen shards on storage processes of their own, and kills those for three timeouts of 6 s while
commits go on. Forty clients hold a lock each, and ping and reconnect as the stock client does. We measured these on 7.3.79.

| shards that are out | with the first sample, of 29 reads | now |
|---|---|---|
| Session state and feeds, as in the check above | None expired, and no server was ready. | The same. |
| An eighth of the session state | None expired, and no server was ready. | The same. |
| The end of a log that all servers tail | **10 of 40 expired.** | None expired, and no server was ready. |
| Half of the heartbeats, but not the first key of any slice | None expired, but **both servers were ready**. | None expired, and no server was ready. |

## Wrong guesses

- We took one key of a group to stand for all of it, as it does in the built-in store. FoundationDB may cut a shard between any two keys,
  and is likeliest to where writes are many. The sample read a log's signal key but not the place of its next entries, the first key of a
  heartbeat slice but no session's, and the servers' ticks but not the format's mark beside them. `ExpiryClockTest` now takes out each space
  of keys and each such piece in turn, while clients keep reconnecting. All five pieces made sessions expire before the sample was mended.
- We took it that an outage of nodes alone could expire nobody, since heartbeats do not touch them. But a thousand stuck reads filled a loop's room for
  reading, and handshakes waited behind them. Handshakes now have room of their own.
- The first sample had 46 reads, and covered the feeds in eight ticks. A test of what a create costs noticed the extra reads.
- Ages that are passed between servers must carry what has been left out of them. Otherwise each server leaves the longest wait out
  again every second, and lateness grows with T once more.
- A scan of the heartbeats remembered whoever was due within 2.5 s, though on a slow store the next scan is several commits away. Eight
  seeds hid that, until an unrelated change shifted them and an expiry came 10.5 s late with 900 ms syncs. Over 450 seeds the worst was 9.2 s,
  and 34 were over 7 s. A scan now looks further by three times what its claim took to commit, and the worst of those seeds is 5.8 s.
