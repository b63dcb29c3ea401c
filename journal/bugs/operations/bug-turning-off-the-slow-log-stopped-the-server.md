# The documented way to turn off the slow log stopped the server

2027-01-10 · current

**Who found it.** A model, testing the clients of 0.6.

**How it showed.** With `log.slow-request=0ms`, as the settings advise, a server refused to start.

**Cause.** The parser of durations takes no zero, since none of the other settings can have one.

**Fix.** This setting has a parser that takes zero too. No other duration's description names a zero.

**Test.** `ConfigurationTest.zeroTurnsOffTheSlowLogButIsNoTimeout`.
