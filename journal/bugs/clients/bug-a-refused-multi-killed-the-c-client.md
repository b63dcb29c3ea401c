# A refused multi killed the C client

2027-01-06 · replaced by [the same form for every client](../../decisions/clients/answers-in-the-order-of-asking.md#the-guesses-that-are-left)

A tester of the clients found this. A synchronous `zoo_multi` that was refused whole aborted its process, with `Assertion 'entry' failed`. It was too large, or found no room, or came from a connection that had yet to show that it was the newest.

**Cause.** Such a refusal had its error in the header, and no body. ZooKeeper puts a multi's errors into its steps, and the library reads those whatever the header says.

**Fix.** The C library gets the error in the first step, wherever the refusal was made (`ClientLibrary.adapt`). Other clients get what they did: kazoo raises an error in the header, which is what retries look for, and only returns one in a step.

**Test.** `TooLargeTest.theCLibraryIsToldSoInTheSteps`.
