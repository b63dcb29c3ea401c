# On slow links two followers split the vote again and again

2027-01-05 · current

**How it showed.** An unrelated change moved the simulation's random numbers, and `ElectionTest` then found no leader after 3 s with round trips of 250 ms. The trace had four split votes in a row.

**Cause.** Two followers stood within a link's delay of each other, and each granted the other's pre-vote. Only chance and a growing stagger parted them.

**Fix.** A node that is still asking for pre-votes gives that up when it grants one to a rival with a longer log, or with the same log and a lower id. It does so once for a term, so a rival that cannot win costs one timeout.

**Test.** `ElectionTest.followersThatStandAtOnceOnSlowLinksDoNotSplitTheVote`.

**Attempts to break it.** A second tie-break, between two who already stood, was added at the same time. Beside this one it changed none of 208 elections on links of 100 to 200 ms, and alone it took 2.6 s at worst against 2.1 s, so it is gone.
With links of over 250 ms each way nothing commits, as in 0.2.
