# A client whose event was withheld could not reconnect to a full store

2027-01-05 · current

**How it showed.** Every server refused the client's list of watches and hung up, so it could not even release its lock.

**The cause.** The server had dropped the subscription of a watch whose event an ACL withheld. The client still held it, and a full store had no room for the one watch that looked new.

**The fix.** That subscription is kept, since the client holds the watch. A watch whose event was lost on its way is restored from its saved event, and needs no room either. So no list is a way round the limit.

**The test.** `FullStoreTest.aClientThatNeverGotAnEventCanStillMove`.
