# A moving client gets less than its rate

2027-01-09 · current

**Found by** a model, [testing the operator's tools](../../experiments/breaking-the-operators-tools.md#rates): 78% on real processes. In virtual time it is as little as 55%. It is still open.

**Cause.** An idle server has an even part of the rate, which doubles at each tick of use. The server that the client has left goes on reporting its use for some tenths of a second.

**The attempt.** [The patch](bug-a-moving-client-gets-less-than-its-rate.patch) has each server remember for 5 s how far its use led the others'. That lead raises its starting share (`g`) and what it may save (`c`). With `u` = 0 it reports only its latest use. These are fractions of the limit, from one seed in virtual time.

| `u`, `g`, `c` | Worst of six moving clients | Worst second of floods that begin at all of 3 or 8 servers | The same just after a moving client |
|---|---|---|---|
| 1, 0, 0, as it is | 0.56 | 1.17 | 1.25 |
| 1, 1, 0 | 0.58 | 1.21 | 1.31 |
| 1, 1, 1 | 0.64 | 1.23 | 1.68 |
| 0, 1, 0 | 0.66 | 1.23 | 1.36 |
| 0, 1, 1 | 0.77 | 1.25 | 1.88 |
| 0, 2, 2 | 0.83 | 1.38 | 1.96 |

Until news comes, a server cannot tell a client that has moved to it from a flood that has begun everywhere. Each variant lets plain floods pass the promised fifth, for the sake of a client that reconnects several times a second. We kept none.

**Test.** `MovingRateTest` is expected to fail.
