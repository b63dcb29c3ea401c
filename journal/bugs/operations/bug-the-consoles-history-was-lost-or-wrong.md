# The console's history was lost in a roll, and wrong after a pause

2027-01-10 · current

**Who found it.** A model, using the console of 0.6 in a browser as an operator would.

**How it showed.** A roll of two servers erased the whole History. After its keeper was paused for 35 s, one server's page ended with "1 of 2 servers is serving" for good, and the other's had no trace of the outage.

**Causes.** A new server first copied the past 2 s after its start, and the roll had stopped the other by then. And the keeper never asked anybody, so it went on from its own old copy. It did not know of the trouble that the other had noted, and so never noted its end.

**Fix.** The keeper asks every other server for what that has noted since it last gave something, and pasts are merged, not appended. A new server copies as soon as it has ticked. A server that is to stop, and knows of no other copy, first waits for one.

**Cost.** One more question for each server in 10 s. A stop begins up to 3 s later if all other servers are new or hung. A server of 0.6 does not wait, so the first roll from it can still lose the History.

**Tests.** `ConsoleHistoryTest`, and `ChronicleTest.aKeeperThatWasAwayTakesInWhatAnotherSawAndEndsIt`, whose past is two hours old. The loss needs a quick roll: on a crowded machine the old code kept its History too, so that cause is by reading.
