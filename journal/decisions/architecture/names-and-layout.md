# One layout, and the field's words

2027-01-05 · current

## Problem

A reviewer who read the first round's code as a newcomer met 17 modules side by side, and could not tell the product from
the tools that test it. The code used some forty words of our own, such as *vouch*, *fold*, *tally* and *clientele*, while
*versionstamp*, the word of our brief, appeared nowhere. Two groups of packages depended on each other in cycles. Those
counts were given to us by the review. All the others below were measured.

A rename looks harmless, but this one had three ways to do harm:

- The store took a message's tag from the alphabetical order of its class name, so a rename would have changed its files.
  [The bytes were pinned](../operations/stored-format.md) beforehand.
- A new name can hide a field behind a local variable, and the code may still compile.
- The planted defects are patches, and a patch goes stale when any line near it changes.

## Options

| To rename | For and against |
|---|---|
| Search and replace | *Follow* meant a subscription, Raft's follower and plain English, and three classes were called `Watches`. |
| By hand, a package at a time | Every other change under way would have met conflicts again and again. |
| **One commit, made by a program that asks the compiler what each name means** | The same program can rename a branch that is still being written. It was used once, and is not kept. |

| To keep the planted defects | For and against |
|---|---|
| A named switch for each, in the product | An editor would rename them along with the rest. But 156 deliberate bugs would ship in every node. |
| Mend the patches by hand | The rename made 95 of the 156 stale. |
| **A script that makes each patch's edits again, token by token** | `bin/refresh-defects` mended all 95 in 9 s, to the same tokens as the renaming program did. It cannot help once a defect's own lines are rewritten. |

## Choice

The top level has five folders of code: `server`, `store`, `runtime`, `app` and `testing` (`68ccd6c`). One commit then renamed 136
classes and made some 280 different changes to the names of methods, fields and variables, in 782 files (`78d434d`). It also split the packages that were in cycles,
and `ArchitectureTest` now forbids those. Comments, messages and nine counters followed (`b103455`, `5b6f7e9`).
[The table of words](../../words.md) gives the old and the new.

We kept the words that a database engineer knows already, such as epoch, fence, lease, receipt and resolver. We also kept
*owner*, *bundle* and *section*, for which we found nothing plainer, and the names of the store's messages.

These checks show that none of this changed what the system does.

| check | compared | result |
|---|---|---|
| The golden files of stored keys, messages and disk formats | `ba4aa22`, before the moves, with `78d434d` | The files are identical, and their tests pass. Four headings in one were reworded later. |
| Each method's instructions, with its local slots and its class's own fields by position | Before and after the renaming program | The same in all 16,671 methods, tests included. A hidden field would show here. |
| The simulator's fingerprint, which is a checksum of the history's times and of every frame that a client received, and a hash of all counters | Seeds 1 to 300, at `ba4aa22` and `78d434d` | All 300 pairs are equal, and no two seeds share a fingerprint. |
| Its first half alone, since the second covers the counters' names | Seeds 1 to 100, at `aacbeda` and `5b6f7e9` | All 100 pairs are equal. |

`bin/signalbox simulate --seed 1` prints the fingerprint of one seed. For seed 1 it is `43724b04c35ea991` at both of the first two commits.

## Wrong guesses

- **That a rename by the compiler cannot go wrong.** Our first table gave a field the name of a parameter in the same
  class. It failed to compile only because their types differed. That is why we compared the instructions.
- **That [no test code was left on a node](../operations/release.md).** The test looked for the names of the tools' jars, but the class that starts a
  FoundationDB for the tests was inside a jar of the product. It has a module of its own now, and the test lists the only
  jars of ours that a node may have.
- **That a patch which applies is a defect that will be found.** Some patches name the test that must fail, and a renamed
  test would have been missed until the nightly run. `bin/plant-defects --check`, which CI runs, now looks for the test too.
