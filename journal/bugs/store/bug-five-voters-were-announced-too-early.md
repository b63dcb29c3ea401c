# Five voters were announced too early

2027-01-10 · current

`StoreLayoutFaultsTest` found it with `COPIES` and seed 2, once [a quicker start](../../decisions/store/replaying-on-every-core.md) had given that seed another run. The store went to three copies and back to five.
It called itself balanced, lost two nodes 1.2 s later, and served no more. Nothing was lost. Version 0.6 has the same code.

**Cause.** Between three voters and five, a quorum is a majority of the three and also of the five. That electorate already lists all five as voters, and `isBalanced` compared only the list with the plan.
So `signalbox copies 5` and `signalbox voters 5` could return before the last step, while two of the first three were still needed. That step comes a second later as a rule, and two seconds after any change of the plan.
`status` meanwhile counted the failures that it could survive rightly, but might say that five nodes vote.

**Fix.** `GossipView.hasWantedVoters` asks that the planned voters are the only set of which a quorum is a majority. The four places that compared the lists now use it, and the line about five voters goes by the smaller set.

**Tests.** That case, and `FiveVotersTest.statusSaysThatFiveVoteOnlyOnceAnyThreeAreAQuorum`, which needs no luck.

**Wrong guess.** That the new replay had made a node late. The layouts, printed with their times, showed that no start was involved.
