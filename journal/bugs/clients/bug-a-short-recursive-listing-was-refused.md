# A short recursive listing past closed znodes was refused

2027-01-10 · current

**Who found it.** A model, testing the clients of 0.6.

**How it showed.** Keeper's recursive listing with a limit of 10, over 30,000 children that the client might not read, ran for 19 s and got `BADARGUMENTS`.

**Cause.** Each trip to the store asked only for as many nodes as the limit had room for, and each began the walk again. So it outlasted its version three times.

**Fix.** A trip asks for as many more nodes as have been found closed, and for as many more names as have been passed. Both double with each trip.

**Cost.** Such a listing may read twice the nodes that it needs. One that meets no closed node reads what it did.

**Test.** `KeeperTest.aShortRecursiveListPassesManyClosedNodesInFewTrips`.
