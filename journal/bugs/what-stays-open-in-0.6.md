# Bugs that stay open in 0.6, and why

2027-01-10 · current

On the last day a model went through the expected failures whose stated reason seemed to leave a fix. It looked for one that is small, safe and free in plain use, and found none. It built and ran only [the one for zones](#going-back-to-the-own-zone). The other verdicts come from reading the tests, their entries and some of the code. The most harmful come first.

| Test | Harm | Why no small fix exists |
|---|---|---|
| `VersionstampMappingTest` | A hidden knob of FoundationDB stops every server. | The test asks for a ninth bit for a commit's place in its batch. That changes what every stored versionstamp means as a zxid, and clients hold those. The one way to prevent such a commit [cut the rate of sets from 760 a second to 120](store/bug-a-batch-for-every-commit-stopped-foundationdb.md). |
| `AuditFileTest` | A crash loses 50 ms of lines. | If an event loop wrote the line, a hung disk would stop its sessions' heartbeats. [The patch that holds the replies instead](security/bug-the-audit-log-missed-expiries.md#what-is-left) touches every write of an audited server, and its cost is unmeasured. A shorter pause would only narrow the gap. |
| `MemoryBudgetTest.watchesLeaveRoom…` | Watches fill a small store. | The contract tells a server that the store is full, but not how large it is. To add that takes a new message in both stores, and a rule for sharing it among servers. |
| `OneAddressTest.itsManySessions…` | One address takes all the room for watches. | The budget would need accounts by address that follow sessions as they move or are abandoned. Behind a proxy that hides addresses all clients share one, so a cap would refuse plain use. |
| `SmallHeapTest` | A very small heap can be overdrawn. | To shrink the rooms until their worst cases add up takes one line, but costs every small server its rate on slow disks, though few batches read 170 kB. [The right fix](capacity/bug-work-under-way-exhausted-a-small-heap.md) charges a batch for what it has read, which is new work on the path of every request. |
| `HeldCleanupTest` | Ephemerals go late if three attempts in a row hang. | An ended session falls due again 1.5 s after its last step, and another server then takes over. Four attempts in time would need about half that. On slow disks a healthy step takes as long, so servers would repeat each other's work and conflict just when time is shortest. |
| `MemoryBudgetTest.andAfterEveryFurtherCrash` | A large cache in a crash loop is refused its watches. | It [sends what a stranger does](watches/bug-a-restarted-cache-was-refused-its-watches.md) who fills the store. It needs the store's size too. |
| `TenantLimitsTest` | Under a limit, a release waits for up to T/3. | The calls ahead of it must wait, pass the limit, or fail. To fail them [was tried and undone](capacity/bug-limits-held-up-releases-and-evicted-old-sessions.md#what-is-left). To pass them lets any client escape its limit by releasing locks. |
| `PasswordRatesTest` | A stranger at a user's own address uses up her rate. | No server knows which password is right, so any bound on the purses [can be filled before she comes](security/bug-a-wrong-password-used-up-a-rate.md). A higher bound would pass the test and keep the bug. |
| `OneAddressTest.itsLogins…` | A flood of logins passes a limit. | A login decides which limits apply, and a reconnected client's events wait for it. To delay it would slow every reconnect of a limited client, and a wait of T/3 ends the connection again. |
| `InheritedTtlTest`, twice | A TTL node stays longer after a load or an upgrade. | One case needs true ages in backups, which is a new format. The other needs 0.3's note of the wall clocks, and [reading that deleted nodes early](recovery/bug-a-loaded-ttl-node-went-early.md). Late is the lesser harm. |
| `MovingRateTest` | A client that reconnects several times a second gets 55% of its limit. | [Five variants were measured](capacity/bug-a-moving-client-gets-less-than-its-rate.md), and each let plain floods pass the promised fifth. We had no sixth. |
| `ZoneTest` | A server follows store nodes in other zones. | The known fix does harm, as below. |

## Going back to the own zone

[The patch](../decisions/capacity/returning-to-the-own-zone.patch) passes all of `ZoneTest`, so it looked like the one safe fix. We brought it up to date, and added a probe to it. A client tails a log that gets 2 kB every 10 ms, for 20 s of virtual time, while the links from its own zone are bad. Three seeds gave the same figures.

| The links from its own zone | New subscriptions now | With the patch | Time subscribed in its zone now | With the patch |
|---|---|---|---|---|
| Sound, or 50 ms longer | 0 | 0 | 100% | 100% |
| Lose large packets | 1 | 94 | 2% | 100% |
| Carry 100 kB a second | 1 | 94 | 2% | 100% |

With lost packets, the client came back to the bad node every 425 ms, in the millisecond in which it had left it. That is the time after which it closes a silent link, and a new link looks sound until it carries a large push. So the server would have one working subscription for as long as the fault lasts, where today it has two.

A node that was reset once and one that will fail again look the same. A fix therefore needs a growing pause for each node, which is one more mechanism under every write, for a bug that costs only a trip between zones.
