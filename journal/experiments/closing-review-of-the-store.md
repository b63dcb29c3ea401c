# The closing review of the store

2027-01-05 · current

Every figure here was measured in virtual time.

## Problem

The checkers pass, and yet [the last check](second-fault-check.md#what-is-still-open) left three suspicions about the store, and [one known wrong answer](../decisions/store/layout.md#a-founder-that-names-only-itself).
Random faults seldom strike in the one second during which a store is between two layouts. So somebody who wrote none of the code read it against the promises.
A suspicion counted only once a test failed.

## What was checked

| Promise | What was read |
|---|---|
| An acknowledged commit survives a loss of power, and one old or empty disk | The write-ahead log's recovery, the rejoin, seals, the trimming of both logs, and checkpoints |
| It also survives a resize and the loss of a zone | Changes of voters, the three steps of a move, the planner, and a node's identity |
| No read is stale, and no commit is made twice | Polls, reads in one trip, tails, and the rules for sending a bundle again |
| Nothing stalls for good or grows without a bound, even beside a slow disk or link | Every queue of a node and of a client |
| A node can be rolled back until an upgrade is confirmed | The checks of formats |
| FoundationDB keeps the same contract | The adapter's errors, versions and watches, and the derived counts and tails. Nothing was found, and nothing was run. |

## What it found

| Defect | Mended by | Test |
|---|---|---|
| **Acknowledged writes were lost** if a voter came back with an old disk, after a partition that began while there were four voters, or two. | [A larger quorum](#half-of-the-voters-is-not-enough) for the rejoin. | `MembershipTrapsTest` |
| **A founder served from an old disk** though its `store.nodes` was right, if it heard as many new nodes as the list had others, or a member that had long been cut off. | It waits for the very nodes of its list, whenever its disk says that it is the only voter. | `GrowingFromOneNodeTest` |
| **A founder that names only itself could grow**, and then trusted any disk. | [It admits only nodes that it lists](#the-founder). | `GrowingFromOneNodeTest` |
| With half of the members in a lost zone, a node that was stopped cleanly never served again. It waited for most members to confirm the store's id. | Most of the voters will do too. | `ZoneTest` |
| A follower whose disk hung kept the whole order log in its heap: 2.9 MB and growing, where the test's bound is 1 MB. | It ignores entries while too many wait for the disk. | `FullOrderLogTest` |
| A node could not be rolled back if its log ended in a raise of the format that never committed. | It stops only when that entry commits. | `InterruptedUpgradeTest` |
| With one voter down in a busy store, 37 of 100 fresh versions took 20 to 68 ms, for a client that follows no log. | It polls again after 2 ms. The longest wait is 3 ms. | `FailoverTest` |
| A read waited out its 3 s if only a dead replica had its version. | It ends as too old once every living replica has said so. | `CopiedPartitionTest` |

### Half of the voters is not enough

A voter that has restarted asked so many of the others that every majority had one of them: two of four. But those two may have missed the change from four voters to three, which
the other two are enough to commit. If one of these forgot, three of the old four could elect a leader that lacked all the writes since.

One cure is Raft's joint consensus, in which a change needs a majority of the old voters too. That would have changed the rule for commits in every node and client. We chose to make the rejoin hear a majority
of the voters, or all of the others. With three or five voters that is the same number as before. One of two voters must hear every member, since any may have become the third.
The price is that a crash beside a dead voter still stops the store in the second or two when there are four, as it does when there are three.

### The founder

An empty disk and a list of one are what a new store has, so no rule at the start can tell them apart. The only sound rule is that a node with such a list is never one of several.
So a store's only voter admits only nodes that its `store.nodes` names. It reads that setting again every second, so growing needs no restart.

That mend brought a fault of its own, which 2 of 100,000 new seeds found (3011029 and 3640640). The only voter removed a node of its list, the operator switched that node off,
and the voter lost power before there was a second one. It then waited for ever for a node that it had itself let go. Not waiting for a removed node would be unsafe, since a new node at the same address
may have become a voter after the disk was copied. So the removal waits instead: a listed node stays a member until a second node votes, if enough of the list stays for that to happen (`GrowingFromOneNodeTest`).
A store that is to keep its one voter lets the node go at once, and the operator must then take it off the list.

## A last reading

Somebody who wrote none of the closing changes read [the early push](../measurements/cpu-of-a-write.md#pushing-before-applying), and the fault tests that had changed.

**The early push gave no wrong answer within the contract.** A tail stops, and subscribes again, whenever entries are passed over, a wide range is cleared or its partition is not loaded. A read still waits for its version.
The fault tests clear wide ranges often, so they might seldom follow one tail for long. With those clears taken out, 226 runs on new seeds, of all 35 faults, kept every rule.
One difference was reproduced. If a log has ever had over 1,000 markers, a tail forgets the excess, and does not show them when others are cleared. The contract asks for few markers, and the servers write only a handful.

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| A resize beside a dead node may wait for it (`a77ea5c1`) | Yes. It demanded that the store give up a zone. Forced to that draw, it failed 2 runs of 2, and the new one passed 5 of 5. | Yes, and other draws are unchanged. But no default seed makes that draw any more. |
| The client of `RandomPipelineTest` tries again after a hang-up (`aca61165`) | Yes, since a server may hang up after an outage. Handshakes were retried in 53 of 2,315 seeds, always within 1.4 s of one. None of those seeds retried a new session's reads. | Not quite. It excuses a hang-up at any time, and no longer lists the directory after one. A version that allows 3 s after an outage, and lists it, passed 300 seeds. |
| The planted `read-at-a-recent-version` (`c4dc7088`) | Yes. It crashed before it could read stale. | Yes. Seed 6 breaks *fresh*. |
| The planted `trimmed-feed-goes-unnoticed` names a test (`daf27398`) | No, but 5,000 seeds had stopped reaching it. | The test catches it every time, but random faults cover that code less than they did. With feeds kept for only 0.5 s, seed 67 breaks *event-first* with the defect, and passes without. |
| A new node is listed on the others (`3ede3015`) | It follows the new rule for a founder. | Yes. |

**[Holding a ping's answer](../decisions/watches/pings-and-events.md) keeps a real promise.** The checker did not change, and a client now leaves a server whose events are stuck. But the slow write itself is not mended, and no longer fails a run.
An event can wait for two thirds of the session's timeout where the checker used to allow 5 s. So a pass since then says less about delay than one before.

## What is left

- A machine that is restored from an image of when it was alone has its old list too. It is then the same in every byte as it was when it was right to serve, so no design can stop it while it hears nobody.
- While a vote moves within a zone, that zone has two of four voters. Its loss in that second or two stops the store until one of them is back, and loses nothing. Joint consensus would mend it. This was read, and not reproduced.
- The simulated network has no limit on bandwidth. By reading, a node whose link needs over a second for one piece of a copy (about half a megabyte) might never catch up. That was not tried.

## Wrong guesses

**That a quorum which meets every majority of the voters meets every majority that can commit.** It must also meet those of the next voters, of whom it may know nothing.
