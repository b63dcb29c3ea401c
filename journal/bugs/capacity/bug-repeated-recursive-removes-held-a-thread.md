# Repeated recursive removes held a thread for seconds

2027-01-10 · current

**Who found it.** A model, testing the clients.

**How it showed.** A multi removed a directory of 9,000 znodes, and then made and removed it again 8,000 times. Each held the thread for large requests for 6 to 9 s, and `/live` failed.

**The cause.** Each step looked at every name that the directory had had, and a multi's effort counted only ACLs.

**The fix.** Each name counts too, so such a multi gets `BADARGUMENTS` after 250,000. To skip the stored names of a replaced znode would have let this one pass, but not one that makes new names.

**Test.** `RemoveRecursiveTest.aMultiThatRemovesOneDirectoryAgainAndAgainIsRefusedBeforeItTakesLong`.
