# A mended roll forgot the server that it had stopped

2027-01-10 · current

**Who found it.** A model, testing the operator's tools on real processes.

**How it showed.** The command of a `roll` stopped a server, and failed. The guide says to fix the command. The next roll restarted the other servers, left that one down, and exited with 0. `status` said that two of two servers were serving.

**The cause.** A server that stops in order leaves no trace in the store, so only the roll's notes know of it. Notes of another command were thrown away whole.

**The fix.** Another command still begins anew, but first takes any server that the same cluster's notes show to be down: the one that was being restarted, or the last one that was. The second is the rollback of a release that does not start. Only `--afresh` forgets them.

**The cost.** After a server is lost for good in a roll, a new command needs `--afresh` too.

**The test** is `RollTest.aMendedCommandBeginsWithTheServerThatTheLastOneLeftDown`.
