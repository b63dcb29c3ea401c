# Node.js lost a protected event if a read ahead of its login set the watch

2027-01-10 · current

**Who found it.** A model, [with the stock client](../../experiments/breaking-late-lists-and-polling.md#nodejs-loses-a-protected-event-behind-its-late-login). That entry has both cases and their controls.

**How it showed.** After a reconnect Node.js sends its waiting calls ahead of its login. If one of them set a watch, a protected change before the login brought no event. Behind over T of calls, such a call also lost the withheld event of an older watch on that znode.
A session's first connection had the first fault too. And [a persistent watch](bug-a-login-brought-a-persistent-watch-old-events.md) behind that many calls missed its protected events.

**The cause.** A change was judged for good by the logins that had had their turn. Only a listed watch kept what was withheld, and any read that set it again forgot that.

**The fix.** A connection's rights are not final while a login may be on its way. That has three parts.

1. **A withheld change stays owed.** A one-shot watch keeps its first one until it fires or is given up, however often it is set again (`WithheldChanges`). Each login tries it again. That holds for a listed watch as before, and for every watch of a client that may log in late.
2. **Such a client's login counts as soon as it arrives,** as every login does in ZooKeeper. The event then goes ahead of all replies that have not left. Before, that held only while a list might come, so one condition has gone.
3. **The wait for a list does not run out at T while its change needs a login.** To presume the watch held would send nothing, and only let the replies pass. It now ends at 4 T, or at the pings that show that nothing more is coming. So both kinds of watch get those events in order.

A late event does not spend a watch that a read has set since. Node.js keeps the watch of an `exists` through a `DELETED`, and would have waited for ever.

**The result.** The script's five cases all had their events, in three runs of three against `signalbox dev`. Two were lost before.

**The cost.**

- A client that never pings, has no list, and has a spent watch in doubt on a znode that it may no longer read waits for up to 4 T, where it waited for T.
- For Go and Node.js, a hidden change no longer spends a one-shot watch. It fires at the next change that they may see, or at a login that reveals the hidden one, which is then late.
- A call of theirs that waits ahead of a login may have its rights.
- Each such watch keeps one change in the heap. No budget counts that, so for watches that reads have set, a connection keeps at most 64 kB of long ACLs. Past that a hidden change spends the watch, as before.

## What stays open

Until its login arrives, a client has sent just what one does that never logs in, and that one must be answered. So any wait has an end, and a later login finds replies that have passed its event. A one-shot watch then gets it late, and a persistent one misses it.
If the connection breaks between those replies and the login, a set is lost too, since the client's zxid is past it. For stock Node.js that takes over 4 T of calls.

A watch that a read has set does not hold up replies at all, so its event is late if a reply leaves between the change and the login. To wait there would hold up every client that watches a znode which it may not read, with nothing to show that a login is coming.
A note in the store of the last connection's logins would show that, and would be a new format.

**The tests.** `ReadAheadOfLoginTest`, and `DoubtfulWatchListTest.soDoesAPersistentWatchWhoseLoginIsBehindMoreThanATimeoutOfRequests`. `LateWatchListTest.andAheadOfEveryLaterReply` is still expected to fail.
