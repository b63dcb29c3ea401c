# A refused watch had an old zxid

2027-01-08 · current

**How it showed.** [Two replies in a full store](../../experiments/third-round-last-testers.md) had zxids below those that other clients had seen. A watch for which there is no room was refused without a look at the store, at the zxid of the session's last step.

**The options.** Such a reply says nothing of the tree, so the guide could have named it as an exception. But every checker and every reader would have to know that.

**The fix.** The refusal waits for a fresh read version, as any read does. That costs a refused client the trip that a served one makes anyway.

**The test.** `MemoryBudgetTest.aWatchThatIsRefusedForWantOfRoomHasAZxidAsFreshAsAnyReply`.
