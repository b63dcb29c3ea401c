# Node.js loses a protected event if a read ahead of its login sets the watch

2027-01-10 · current

**It is open, and no fix has been tried.** A model found it [with the stock client](../../experiments/breaking-late-lists-and-polling.md#nodejs-loses-a-protected-event-behind-its-late-login), and that entry has both cases and their controls.

**How it shows.** After a reconnect Node.js sends its waiting calls ahead of its login. If one of them sets a watch, a protected change before the login brings no event. Behind over T of calls, such a call also loses the withheld event of an older watch on that znode.

**The cause,** by reading. `SessionWatches.spend` disarms a watch that a read has armed when an ACL withholds its change, and `arm` forgets that one was withheld.

**A fix to try.** Until such a client's list has come, keep a one-shot watch's first withheld change through any later `arm`, as `withheldAtList` does, and retry it at the login.

**The test** of the first case is `ReadAheadOfLoginTest.andOneThatCameJustBeforeIt`, which is expected to fail.
