# The console said what it did not know

2027-01-09 · current

**Found by** a model, using the console of 0.4 in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| A paused server's clients were "disconnected" or left out, with no warning after the first refresh. `inspect sessions` exited with 0. An operator could take a live holder for dead. | Only servers that tick were asked, and only those could count as unanswered. | Every answer also names the servers that the roster misses. |
| A held semaphore was "Free". `inspect lock --archive` said "Nobody held". | Only numbered children contend, and kazoo's leases have no number. | A node that has children, and no numbered one, is refused as no lock. |
| An evicted holder had a green "holds". | Its session's state was not read. | It is marked as ending. |
| "201 to 300 of 150". | A page's place is asked once, since that reads all earlier names. | The place is dropped when the count changes. |
| 200 of 450 watches, with no note. | | The rest are counted. |
| Closed sessions in Load were "hidden". | An ended session's id is never shown. | They are "gone". |
| "Console is busy" replaced a whole page. | Every failure did. | The last answer stays, with its age. |
| Wrong passwords at one address shut out a viewer who was logged in there. | Every request is a login. | A page that had logged in goes on. |
| A search for `127.0.0.1/99` found 0 sessions. | It was taken for a user's name. | It is refused. |

To let the right password through a lock-out would have let a guesser go on until it hit. So the exception is for a page's random name together with its password.

**Cost.** `inspect` exits with 3 for as long as a server is missing, until it is back or forgotten.

**Tests.** `InspectorTest`, `LoginsTest.butNotAPageThatHadLoggedInBefore`, and `ConsoleTest`.
