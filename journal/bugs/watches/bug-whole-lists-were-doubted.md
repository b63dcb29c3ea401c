# Whole lists of watches were doubted

2027-01-09 · current

**Who found it.** Two models testing the stock clients.

| How it showed | The cause | The fix |
|---|---|---|
| Go had spent 130 kB of watches. After a crash and a second break, its first reply and event took T. | Its short list could have been [the rest of an old one](bug-the-rest-of-an-old-list-ended-a-new-one.md). | Go goes on with a list only when a piece is answered. A server now marks that in the store first, and without the mark there is no doubt. Servers of 0.4 leave none, so this holds once the upgrade is confirmed. |
| Java had removed a persistent watcher. After a drain, its events waited for its first ping. | Java only asks the server to check such a watch, so the tally showed it as held, and the list seemed [cut short](bug-a-guess-ended-a-list-of-watches.md). | The tally also names the watches that were checked. They still count as held for all else. |

**Not chosen.** A note that no piece was answered would be missing after just the crash that needs it.

**The cost.** One commit for a list of several pieces from Go, and a tally for a session that has checked a watch.

**The tests.** `InterruptedWatchListTest.soDoesTheStoreIfNoPieceOfThatListHasBeenAnswered`, and `WatchListTest.aWatchThatJavaRemovedByACheckHoldsUpNoEvent`.
