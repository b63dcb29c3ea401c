# Losing a zone while a vote moves stops the store

2027-01-05 · current

**This is still open.**

**How it shows.** A voter is removed, and its vote passes to another node of its zone. If that zone is lost in the second or two between the two steps, the store does not serve until one of those nodes is back. Nothing is lost.

**Cause.** Voters change one at a time, adding first. So that zone then has two of four, and the other two are no majority.

**What we considered.** We built none of these.

- A detour through five voters begins with four too, and four voters in three zones always have two in one. Removing first leaves two, and then either of two zones is fatal.
- A shorter pause between the steps makes it rarer, but does not end it.
- Joint consensus would do, as would letting the two outside the zone count as a quorum while there are four. Either changes the rule in commits, elections, rejoins and clients' polls.
  The layout must also say which change is under way, or a leader whose plan has changed could step to voters whose majority misses those two. That is a new form of every message that has a layout.
  A mistake in such a rule [has lost writes before](closing-review-of-the-store.md), which is worse than this wait.

**Test.** `ZoneTest.aZoneMayBeLostWhileAVotePassesBetweenTwoOfItsNodes`, which is expected to fail.
