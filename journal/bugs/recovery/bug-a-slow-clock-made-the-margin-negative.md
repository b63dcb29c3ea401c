# A slow clock made a restore's margin negative

2027-01-10 · current

**Found by** a model, putting the jumps of a restore and of a promotion side by side to merge them.

**How it showed.** A backup whose date was a minute ahead of the restoring machine's clock got a margin of −8,060,000 sequential names.

**Cause.** A restore refuses a date that is over five minutes ahead, and passes a smaller difference over. But it then went on with the negative age, and each second of that took 151,000 names off a slack of a million. A promotion had its own copy of the arithmetic, which stopped at zero.

**Fix.** An age is never negative, and both now get it from one place.

**Test.** `RecoveryTest.aClockThatIsALittleBehindTheBackupsTakesNothingOffTheMargin`.
