# A blackhole route looked like a dead node

2027-01-10 · current

**How it showed.** A model, testing the day's fixes, cut a machine off with `blackhole` and `prohibit` routes. There `may-stop` said yes for a node of the serving majority, and the store was out once that stopped. 0.6 does the same.

**Cause.** Every `ConnectException` was taken for a refusal, which shows that a process is down. Netty's native transports throw that class for nearly every errno, and its timeout is a subclass.

**Fix.** On those transports only `ECONNREFUSED` is a refusal. Netty has the errno only in the message. The number is read, since the words follow the locale. If the message changes, `NettyNetworkTest.aLinkThatCannotConnectIsClosed` fails.

**Left.** A firewall that rejects connections still looks like a dead process.

**Test.** `TransportTest`.
