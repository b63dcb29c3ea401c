# A drain left a recipe of kazoo deaf

2027-01-09 · current

**How it showed.** A model, testing the stock recipes, sent a server SIGTERM while 16 kazoo clients had a `ChildrenWatch` on a busy parent. In four runs, 15 of 64 stayed connected with a stale list and no watch. After `kill -9`, none of 48 did.

**The cause.** The race is kazoo's. If the recipe's thread notes its reply after the connection's thread has noted the end, it takes its watch for set, and does not read again. A drain ended its output in the same turn as its last reply, and so made just that.

**The fix.** A retired connection whose session has watches hangs up only 200 ms after its last frame (`Departure`). It takes no call and sends no event meanwhile.

**The cost.** Such a client moves up to 200 ms later. One whose thread is starved for longer can still lose the race, as it can at any broken connection.

**The test.** `PlannedMoveTest.aDrainDoesNotHangUpRightBehindAReplyThatSetsAWatch`.
