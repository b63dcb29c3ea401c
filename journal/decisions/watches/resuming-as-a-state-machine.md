# Resuming watches as a state machine

2027-01-10 · current

**The problem.** Sixteen classes of `watch` called each other in one cycle, and the package had 47 mutable booleans. Four of them decided what a reconnected client is owed, and also read the store, set timers and answered calls. Many bugs that came from fixes came from there, and no test tried more than the cases that somebody had thought of.

## Options

| Option | Verdict |
|---|---|
| `watch` uses `resume`, which uses a third package with the table of watches | The plainest layers. But the feed's reader reaches into each subscription, and was being changed at the time. Not built. |
| `Watcher` holds the machine behind an interface | Thirteen methods, and the machine's driver would still call back into the watcher. Not built. |
| **`Watcher` is the steady path, and a subclass in `resume` drives the machine** | Chosen. It is how `lifecycle` stands on `serve`. |

`Resume` takes an `Input` and the time, and returns `Effect`s. The time is the loop's clock and the watermark. It looks at the client through `ClientView`, and changes the table of watches in memory. `ArchitectureTest` keeps the store, the loop and the client's link from it.
The logic of `Restoration`, `Resubscription`, `ListEnd`, `SetWatchesHandler` and the reading half of the tallies is now in six files behind that one method. One file would have had 1,400 lines.

**Replaying and awaiting the list are not stages in a row,** as we had drawn them. A replay stops at the first change of an unlisted watch, and a piece can add to what must be read. So the machine goes back and forth, and its state says what would move it on.

## What it gave and cost

| | Before | After |
|---|---|---|
| The largest cycle | 16 classes | 6 in `watch`, 6 in `resume` |
| Mutable booleans | 47 | 30 |
| Lines | 5,517 | 5,990 |

**It was meant to be shorter, and is not.** Naming the inputs and effects, and carrying them out, takes some 250 lines that calls did not need. The border between the packages takes the rest. No rule went, and only rules are long here.

The simulator's seeds 1 to 40 printed the same counts before and after the split, and `CostTest` did not move.

## Every small case

`ResumeTest` has a client with three watches lose its connection twice. Each of the three nodes changes at one of seven moments, which makes 343 cases. Those run for 17 kinds of client and list, with a broken link or a crash at the first break, and with the second break at seven places. That is 81,634 cases, in about three minutes of CPU.

The model is thirty lines. A one-shot watch is owed its first change, and a persistent one all. Each event must be the oldest that is owed, and no reply may pass one.

It runs whole servers in virtual time, and not the bare machine. A test of the bare machine would have needed an imitation of the session, the store and the tallies, which is where the order of things is decided. The 343 cases of a run share their servers, which makes that cheap enough.

It found [one bug](../../bugs/clients/bug-c-was-never-answered-once-it-had-pinged.md), which was older than the split. Three more findings were faults of our model of the clients, and each shows what the server relies on:

- A Go client went on pinging for a whole timeout without hearing anything. The server took its list to be over. The real one hangs up after 2T/3.
- A Java client pinged before its list.
- With pieces of 400 bytes and paths of 150, the rest of Go's old list ended its new one. The server takes a full piece to be within a sixteenth of its limit. At the real size that is the longest path, of 8 kB.

Six planted defects failed 12 to 224 of the 238 runs: ignoring the log, not waiting for the list, answering a piece with a new zxid, a tally that rules out every watch, and ending the list at Java's short piece or at Go's old one.
Java's passed at first, because our short piece was not short enough to look like the last.

It does not set a watch again, log in, or outlast the trimming of a log. Other tests do.
