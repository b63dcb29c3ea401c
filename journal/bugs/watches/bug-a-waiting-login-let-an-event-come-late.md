# A login that waited behind a write let an event come after later replies

2027-01-10 · current

**Who found it.** The simulator, at seed 140, once other changes had shifted its timing. The code was the same in 0.6.

**How it showed.** A Go client reconnected during an outage, so its server stopped waiting for the rest of its watch list and presumed its watches held. Its login had arrived, but waited behind some thirty calls.
Meanwhile two changes to a protected znode were withheld. The list's second piece then fetched them again, after seventy replies with higher zxids.

**Cause.** A waiting login was taken ahead of its turn only if a piece of the list was already waiting behind it.

**Fix.** For as long as Go or Node.js may yet list a watch, its logins count as soon as they arrive. In ZooKeeper every login overtakes the waiting requests.

**Cost.** A call ahead of such a login may have its rights. A login that arrives only after the change still gets its event late, as the guarantees say.

**Test.** `DoubtfulWatchListTest.soDoesOneWhoseLoginWaitsBehindAWriteOnceTheListIsOverdue`.
