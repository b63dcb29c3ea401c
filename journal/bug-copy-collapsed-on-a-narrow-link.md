# An empty node never caught up over a narrow link

2027-01-05 · current

**How it showed.** At 5 Mbit/s the link carried 74 MB in two minutes, and the node had none of its data.

**Cause.** It asked for a piece every 50 or 200 ms, the donor sent half a megabyte each time, and the copy was given up after 2 s.

**Fix.** `Timeout` learns from the answers, and doubles when it expires. One says when a donor sends a piece again, one when a copy is given up, and one when a peer is asked for sections again.

**Cost.** A donor whose peer has died keeps a round of one partition readable for 15 s, where it was 5.

**Test.** `CatchingUpTest.anEmptyNodeCatchesUpOverANarrowLinkWithoutFloodingIt`.

**Attempts to break it.** It came back once a node copied only after a denial. The peers still had their sections, whose answers of 4 MB never got through, so the empty node waited for five minutes.
A node that began empty and has never been up to date now copies after 3 s, as it did before: `CatchingUpTest.anEmptyNodeWhosePeersDoNotAnswerCopiesInstead`.
One with an old disk went on waiting. So a node now asks for few sections at first, doubles that with each prompt answer, and goes back to one when an answer is overdue: `anOldDiskCatchesUpOverANarrowLinkWithoutFloodingIt`.
