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
That fix had two faults. No answer is prompt at a round trip of over 200 ms, so such a node fetched one section a trip, and never caught up. Now an answer that is no slower than the last counts as prompt: `aReplicaFarFromItsPeersFetchesManyWritesAtATime`.
And values of 90 kB still flooded the link, since the second peer was asked the same after 200 ms, and a late answer was taken for that to the latest question. Now one peer is asked at a time, for as long as its `Timeout` says.
So a peer that has been slow and then hangs is waited for 2 s. These are seconds to catch up, in virtual time:

| Link, and what was missed | At first | Few at first | Now |
|---|---|---|---|
| 260 ms round trip, 3,000 small writes | 3 | over 120 | 5 |
| 600 ms, the same | 6 | over 120 | 12 |
| 200 kB/s, 300 values of 20 kB | over 120 | 51 | 32 |
| 200 kB/s, 60 values of 90 kB | over 120 | over 120 | 36 |

## In 0.6: the data can come twice

The first case ran again on real processes on 2027-01-10, with 99 MB and 5 Mbit/s, on a crowded machine.

| Version | The link had carried | The node had |
|---|---|---|
| 0.5 | 75 MB after 125 s | 50 MB |
| 0.6, three runs | 72, 74 and 73 MB after two minutes | 8, 41 and 19 MB |

It is no collapse: in the third run the copy began after about 50 MB, and then kept 0.8 bytes of each that the link carried. But the order log of a small store now [carries up to 8 MB of sections a second](../../decisions/requests/a-few-clients-that-wait.md), where 0.5's carried at most 1 MB.
An empty node is sent that whole log, meets a section that it does not carry, and copies every partition. The extra is bounded by the order log that is kept, so it costs seconds on a plain network.

Virtual time had not shown it, because the tests' narrow link let the order log pass for free. With that in the queue, 38 MB of data took 79 MB: `CatchingUpTest.anEmptyNodeIsSentAQuietStoresDataOnlyOnce`.
We have not tried a fix. One would let an empty node begin the order log at the donor's checkpoint. That changes what a node must have before it votes, which was too much for the day of a release. [It has been fixed since](bug-an-empty-node-was-sent-its-data-twice.md).
