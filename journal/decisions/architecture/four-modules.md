# Four modules in place of one

2027-01-09 · current

**The problem.** `server/core` had 62,000 lines. It held the tools for backups, the archive and the standby, which no server runs, and the console's queries. Nothing kept a tool from reaching into the serving code.
`schema` was one package of 77 classes. 22 class names occurred twice or more, and a dozen were metaphors.

**The choice.**

| Module | Holds | May use | Lines after the move |
|---|---|---|---|
| `server/model` | `schema`, `tree`, `quota`, `auth`, `config`, `audit`, `rules`, `recovery` | The protocol and the store's contract | 17,181 |
| `server/core` | What a server runs | The model | 32,287 |
| `server/admin` | `inspect` | The core | 1,921 |
| `tools/data` | `transfer`, `archive`, `standby`, `control` | The model | 11,225 |

Maven holds these dependencies, so no test has to. Six ties had to be cut first:

| Tie | Cut |
|---|---|
| Tables read through `ReadView`, which holds every table | They read through the interface `Snapshot`. |
| A server's recovery from a loss used the tools' `Item` and `BlockingStore` | `ItemCounters` and `SetBackRecovery` have those parts. |
| Commands evict sessions through a class that a server runs | `Eviction` has the mutations, and `EvictionWork` the server's transaction. |
| Commands print ids and order locks by classes of `inspect` | `Ids` and `LockOrder` are in the model. |
| Servers use a third of `inspect` to ask after each other | That is the core's package `peers`. |
| The settings name the audit log | `audit` is in the model, which is a reason why that is larger than planned. |

`schema` is now layered: `keys`, `sessions`, `nodes`, `events`, the views, and `cluster`. The servers' ticks are in `sessions`, since they share the expiry index's keys.

**The cost.** Some 170 members that were visible only in their package became public, most of them in `Keyspace`. So the compiler no longer keeps other packages from building keys.

**Where the tests went.** Most tests run whole servers, and use the tools and the console's queries too.

| Option | Why not |
|---|---|
| Leave them in the core | `server/admin` depends on the core, so that would be a cycle. |
| Share the rig as a test jar | The launcher's build skips tests, and Maven then cannot resolve such a jar. Not tried. |
| **A module of their own, `testing/scenarios`** | Chosen. Tests of single classes stay beside them. |

**Names.** Older entries use the left ones.

| Was | Is | Was | Is |
|---|---|---|---|
| `Doubt` | `UnknownCommitResolver` | `Examination` | `SetWatchesHandler` |
| `Detour` | `BatchRerouter` | `Restraint` | `SessionThrottle` |
| `Setbacks` | `RetryPolicy` | `Siphon` | `BacklogSpooler` |
| `Leap` | `CounterJump` | `Settlement` | `DataLossRecovery` |
| `Tally` | `SpentWatches` | `Ancestry` | `Timeline` |
| `Beat` | `PollInterval` | `Embargo` | `LockGracePeriod` |
| `Room`, in `flow` | `AdmissionWindow` | `OrdinaryRoom` | `AdaptiveWindow` |
| `Room`, in the store | `ReplicaCapacity` | `Room`, on FoundationDB | `OperatingSpace` |

**How.** A script mapped each file to its new path and text, and a second widened whatever the compiler then could not see. The first also carried work that was under way across the move, by a three-way merge of its results.
