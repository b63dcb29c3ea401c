# Four-letter words froze a server

2027-01-05 · current

**How it showed.** 9,000 connections sent `srvr` at once. An honest read waited 14 s, and its client lost its connection.

**Cause.** Each asker had the serving loops describe every connection, so the work was askers times connections. `stat`, `cons`, `mntr`, `/metrics` and the console did the same.

**Fix.** `ServerAdmin` takes one census at a time for all who wait, and rests for 20 µs a connection after each. `SharedAnswer` makes each text once for all who ask
meanwhile. Every asker's socket still needs a copy, so a text of over 1 kB goes to eight askers, or as many as fit in 8 MB, and the others are told to try again.

**Cost.** With 15,000 connections, a word that follows another waits for up to 0.3 s. During a flood of `cons`, an operator's `cons` may be turned away too.

**Attempts to break it.** It held. Beside `bench greedy --kinds words`, which was given 53,000 answers, an honest request waited 0.3 s at most. An asker that does not read keeps its copy for only 2 s.

**Tests.** `ServerAdminTest.aCrowdOfAskersSharesAFewCensuses`, `SharedAnswerTest`.
