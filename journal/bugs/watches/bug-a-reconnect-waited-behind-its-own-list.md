# A reconnect waited behind its own list of watches

2027-01-06 · current

The promise check found this, with stock clients. After its server's death, a Node.js client never got another reply or event, and Java and Go needed up to four reconnects. It took 32 spent watches, another whose node changed meanwhile, and a round trip of 30 ms. Version 0.2 did not do that.

**Cause.** A step does not end while an event through its version may be owed to a watch that has yet to be listed. That is there so that no reply overtakes an event. But it also held the steps that answer nothing, such as the one that [drops spent subscriptions](bug-go-client-gets-events-again.md). The list then waited for that step, and the step for the list.

**Fix.** Only a step that answers a call waits for the list (`StepQueue.end`). Delivery already stops at such an event, and no later call begins until the list has been decided.

**Test.** `LateWatchListTest.aListThatTakesAWhileIsServedAfterManyWatchesWereSpent`.
