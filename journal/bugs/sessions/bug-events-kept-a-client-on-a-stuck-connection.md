# Events kept a client on a stuck connection

2027-01-10 · current

**Who found it.** A model, testing overload. It is the likely cause of the expiries on separate machines.

**How it showed.** What Java clients sent stopped arriving, as while TCP backs off. Those without a watch left after 2T/3 and lived. Those that got events left a second before their sessions were due, and 72 and 81 of 100 expired.

**The cause.** Each event restarts the client's timer, and a server hung up only on a client to which it owed an answer.

**The fix.** It also hangs up on one that has sent nothing for 3T/4, has heard something within 2T/3, and has had T/3 of quiet in which to ping. Rust pings after 2T/3.
At T = 18 s the listeners then left after 12.6 to 13.6 s, and all lived.

**What a second model found in that fix.** Node.js pings T/3 after it has *read* its last event, so a handler that made it 0.3 s late got it hung up on. It never leaves by itself, so it is now left alone.
Any other client without a persistent watch may be an old kazoo, and gets until 3 s before its session is due.

**Cost.** A client that is paused for over 3T/4 while it gets events must reconnect.

**Tests.** `QuietListenerTest.anOwnerWhoseFramesAreStuckIsSentOnInTimeButNoSoonerThanItWouldLeave`, `anOwnerThatPingsSeldomIsNotSentOn` and `anOwnerThatPingsOnlyWhenQuietHasAllTheTimeThatAMoveLeaves`.
