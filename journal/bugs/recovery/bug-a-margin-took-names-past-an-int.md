# A margin took names past an int

2027-01-09 · current

**Found by** a model, reading [the margins](bug-each-loss-had-its-own-margin.md).

**How it showed.** A force or a forced promotion took a parent's names across 2^31, where recipes that parse an int fail. It took a counter within one margin of that.

**Cause.** The offset for all parents was limited by its own room below 2^31, and not by that of any counter. A promotion's raise went by the counter without the offset.

**Fix.** Both now read every node, and the six highest parents get offsets of their own, by their czxids (`HighCounters`). To limit the common offset would let one full parent make all others repeat names. To lower its counter would set it apart from a standby's.

**Cost.** That read, before anybody is served. We have not timed it at full size.

## How many losses it takes

These follow from `Margin`, for a parent that begins at zero. No number of them crosses 2^31, but they leave ever less room for its own creates.

| Each loss takes | Its margin | The first that skips less | Losses until 10 million names are left |
|---|---|---|---|
| 20 s | 4 million | 532nd | 532 |
| 10 minutes | 62 million | 32nd | 40 |
| a day | 147 million | 12th | 22 |
| a week | 666 million | first | 15 |

A smaller margin would repeat names, which is worse. Past 2^31 they stay unique, and sort rightly as text.

**Tests.** `LostNumbersTest.noForceTakesANamePastAnIntOrSkipsLessUnderOtherParents`, `PromotionAndLossTest.noNameIsTakenPastAnInt`.
