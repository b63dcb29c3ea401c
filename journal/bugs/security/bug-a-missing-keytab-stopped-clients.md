# A keytab that was briefly missing stopped clients for good

2027-01-10 · current

**Who found it.** A model testing the stock clients.

**How it showed.** The keytab was empty for five seconds. kazoo reconnected meanwhile, got `AUTHFAILED`, never tried again, and lost its lock.

**Cause.** The JDK was given the file, and keeps its old contents only if it cannot parse the new.

**The fix.** The server reads the keys itself at each login, and keeps the last that it found while the file has none for its principal. It logs that.

**Cost.** To delete the keytab no longer stops logins. To replace its key does.

**Test.** `KerberosTest.aKeytabThatIsEmptyOrMissingLeavesTheOldKeysInUse`.
