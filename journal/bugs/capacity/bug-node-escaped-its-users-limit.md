# Node.js escaped its user's limit at each reconnect

2027-01-10 · current

**Who found it.** A model testing the stock clients.

**How it showed.** With 500 writes under way, and retries, it made 244 writes a second under `--user dan --writes 20`.

**Cause.** After each of the limit's hang-ups it sends its retries ahead of its login. They passed as nobody's.

**Options.** To take the login as it arrives is too late, since the first calls are under way by then. To charge for them afterwards only runs up a debt, since the next reconnect is free again.

**The fix.** While any user has a limit, the first read or write of a resumed client that may log in late waits until a login has come, or the client has paused for 100 ms (`LateLogins`). That login then counts for the calls ahead of it, as a required one does.

**What that fix missed.** A model testing it wrote values of 100 kB, at 139 a second. `Backlog` stops reading for 500 ms after each 8 MB, and that passed for the client's pause. To wait out those pauses for up to T/2 left 25 a second with 50 MB of calls and T = 6 s. So `LateLogins` ends such a pause and looks for 0.6 s more, for up to T/3 in all. It gives up once half of the loop's memory for requests is taken, or a client with no login could be closed for its backlog at every reconnect.

**Cost.** In a cluster with such a limit, a Go or Node.js client with no login waits 0.1 to 0.3 s once after each reconnect, or up to T/3 with over 8 MB of calls. A login that comes later than that still lets the calls ahead of it pass.

**Tests.** `LimitedLibrariesTest.callsAheadOfALateLoginCountAgainstItsUsersLimit`, and the three after it.
