# A slow listener's events left the shared feed before they were folded

2027-01-10 · current

**Who found it.** A model, reading `Retention` while it [shared the folds](bug-every-listener-folded-the-rack-for-itself.md). It was shown only in virtual time.

**How it showed.** A listener on a slow link was over a minute behind a burst, beside other shared changes. It then reconnected with its old zxid, and got 4,500 of the 5,000 events again, with no sign of a gap. Had the others still been on their way, they would have been lost.

**The cause.** A round lets the shared feed go if that has brought the session nothing since the round before. But a round's events are those that were *sent* by then, and a backlog is sent rounds after it came. Such a round was not folded in time, and its fold found the history trimmed.

**The fix.** A round also counts as having shared events if the one before left any unsent.

**The cost.** One more fold for such a listener.

**The test** is `SharedFoldTest.aListenerThatIsRoundsBehindKeepsWhatABusyFeedMakesRoomFor`.
