# A recursive remove got NOTEMPTY for a subtree that nobody touched

2027-01-10 · current

**Who found it.** A model that checked a record of clients' requests against the promises.

**How it showed.** A multi added to a log that one other client also wrote, and removed a subtree of three znodes. Over a link of 150 ms, 6 of 6 such multis got `NOTEMPTY` at the remove.

**Causes.**

- The origin added up the time of all redirects and failures, whichever step had caused them. After 1.5 s it refused any call with a recursive remove.
- That refusal ran no step. So it passed earlier steps that had to fail, and blamed the first remove of several.
- The refusal of too many nodes conflicted with nothing, so it could be false by its zxid.

**Fix.** The execution decides, wherever it runs, from what its own attempts have seen (`SubtreeAttempts`). It gives up on a subtree whose Stats have differed between attempts for 2 s, and on the largest of a request that is too large, or twice too slow to read.
The request then runs as ever, with all its conflicts, and only that step refuses. A refusal of too many nodes conflicts with deletes in what it has counted, and still with no create.

**Not chosen.** The origin cannot do this. It does not see an owner's attempts, and its refusal would need the owner's routing for the earlier steps, which no frame between servers can ask for.

**Cost.** The refusal of a large subtree in which others keep deleting takes 2 s. A multi that loses at its other steps for 20 s gets `BADARGUMENTS`, as any wide multi does, and so does one that is too large without its subtrees.

**Tests.** In `RemoveRecursiveTest`: `thatRefusalIsTakenBackIfTheSubtreeShrinksBeforeItsZxid` and the four after it.

## Two more ways, found by a model that attacked the fix

| How it showed | Cause | Fix |
|---|---|---|
| A multi of 150 subtrees of three znodes got `NOTEMPTY` after 13 s, over a link of 20 ms. | A walk that lacked its next level ended the run, so each subtree cost two trips of its own. All their nodes together counted as many. | The later walks ask for their levels in the same trip (`Multi.lookAhead`). |
| A subtree of three znodes was blamed for 2,000 checks of large znodes behind it. | The largest subtree was blamed, however small. | Only one that is large by its own nodes or weight is. |

That fix then left a chain of 16 znodes on a slow link with `BADARGUMENTS` after 26 s, at which no client deletes in pieces. So one of over four levels can be blamed for being too slow. A subtree of 17 znodes is still blamed for a heavy multi.

The multi of 2,000 checks now gets `BADARGUMENTS`, though it passes with plain deletes: a multi with a recursive remove has one allowance for all its steps.
The tests are `manySmallSubtreesAreReadTogether` and `aSmallSubtreeIsNotBlamedForTheWeightOfOtherSteps`.
