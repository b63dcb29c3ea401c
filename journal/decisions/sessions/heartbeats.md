# A heartbeat for each session, or one for many?

2027-01-04 · current

## Problem

A busy session renews its heartbeat about once a second, with a write and then a read of its state. For 60,000 sessions
that looked like a large share of the store's work, so [the starting design](../architecture/starting-design.md) asked for an
alternative to be built.

## Options

Commit `658ed9a` holds all three, as the setting `trial.beats`.

- **Own key.** Each event loop gathers renewals for 2 ms, and writes them blind in one transaction.
- **Roster.** One key, written five times a second, stands for all the sessions on a list.
- **By job.** Each session has its own key, but a write that comes over 0.5 s after the last heartbeat carries the next
  one in its transaction, and needs no read.

The roster had to become more than one key in order to keep the promises:

- A session that falls quiet must leave it, or a live server keeps a dead client's locks. If the server dies first, the
  time for which a session may stay quiet is added to its cleanup, and only 5 s are promised. So it leaves after 1.5 s.
- An idle client pings every 6 s, and would join and leave for each ping. So only busy sessions join, and the rest still
  need their own keys.
- A roster belongs to an event loop and not to a server, since a loop that is stuck must stop keeping its sessions
  alive.
- A join that commits after its leave would live for ever, so a roster's heartbeats conflict with each other, and cannot
  be blind.
- A server that wakes from a pause must drop its quiet sessions with their *old* heartbeat.

That was about 200 lines, without removing the keys of dead rosters. Both alternatives passed 300 seeds of the
simulator. One earlier seed broke *resumable* with the roster, through a bug that had nothing to do with it: a Go
client's watch list was taken for complete (fixed in `02f6fb3`). Each failed one scripted test, which counts a write's
keys or needs two requests in the same turn.

They ran on a half-size `fleet`, [as the other trade-offs did](../requests/forwarding.md#how-all-three-trade-offs-were-measured).
Each row is a run. A p99 is that of writes / reads / a write to its event, in ms. Cores are those of store nodes +
servers. Time ran out before the third run by job.

| variant | at 15,000: p99 | cores | at 30,000: p99 | cores | of 60,000: acknowledged | cores |
|---|---|---|---|---|---|---|
| own key | 76 / 49 / 79 | 7.2+6.8 | 211 / 145 / 210 | 8.0+9.4 | 45,100 | 10.8+10.1 |
| own key | 37 / 25 / 40 | 8.4+7.8 | 117 / 81 / 118 | 9.4+9.9 | 52,600 | 11.1+10.9 |
| own key | 52 / 37 / 61 | 8.8+8.0 | 198 / 139 / 203 | 9.5+10.6 | 43,400 | 12.0+11.2 |
| roster | 84 / 52 / 84 | 7.8+7.5 | 130 / 92 / 140 | 8.9+9.5 | 48,600 | 10.4+10.7 |
| roster | 45 / 30 / 48 | 7.9+8.5 | 99 / 72 / 101 | 9.0+9.6 | 49,900 | 10.7+10.7 |
| roster | 46 / 30 / 49 | 7.9+7.9 | 93 / 65 / 99 | 8.6+9.5 | 52,700 | 10.7+11.0 |
| by job | 42 / 28 / 42 | 8.8+7.5 | 88 / 63 / 94 | 9.3+9.8 | 49,500 | 10.8+10.2 |
| by job | 64 / 42 / 68 | 8.6+7.9 | 188 / 131 / 189 | 9.6+10.2 | 45,800 | 11.2+11.3 |

| `rack-loss` (4 s timeout) | own key | roster |
|---|---|---|
| all gone after the timeout, s | 2.7, 2.8, 2.7 | 3.5, 3.4, 4.3 |
| bystanders' write p99 | 132, 90, 137 | 173, 126, 198 |
| cores | 5.6+4.3, 5.9+4.7, 5.7+4.6 | 5.3+4.7, 5.8+4.6, 5.6+4.8 |

## Choice

**Each session has its own heartbeat key, written in batches.** The roster's medians on `fleet` are better: 49,900
against 45,100 at saturation, and half the p99 at 30,000. But the ranges overlap, and so does the CPU, at 18.1 to 18.6
cores against 17.4 to 20.1. What is clear is its cost. Every run of `rack-loss` with it misses the goal of 3 s, and
every run without it meets it. Heartbeats by job are within the noise, and tie heartbeats to writes for nothing.

At the target a session writes 2.5 times a second, against 1 here at 30,000, so heartbeats will be a smaller share there
than in these runs.

## Wrong guesses

- We thought that tens of thousands of heartbeats a second would show in the store's CPU. In a batch, each is one small
  blind write and one short read. A write of `fleet`, with its reads and events, is many times that.
- We thought that a roster replaces the sessions' keys. It can only be added to them.
