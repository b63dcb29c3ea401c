# A required login killed Node.js, even with the password

2027-01-10 · current

**Who found it.** A model, testing the clients of 0.6.

**How it showed.** A Node.js client with the super user's password made a call while its server restarted. Its process died with `Unknown code: -124`. One without a login died at its first call.

**Causes.** Node.js queues its login behind the calls that it made while disconnected, and the first of those was refused. And it throws at any error below -115, of which only `QUOTAEXCEEDED` was kept from it.

**Fix.** After a short handshake, a login counts from when it arrives, for the calls that wait ahead of it too. Such a call is refused only after 2 s without a frame, or after half of the timeout.
`ErrorCode.older` names a stand-in for every error, in a switch that does not compile if one is missing. The refusal has the zxid that its client has already, since Node.js would take a zero for its last.

Each error that a server sends, by each client's table of names:

| Error | Java 3.9, C 3.8 | Node.js, Go, C 3.4 | ClickHouse | kazoo 2.8 |
|---|---|---|---|---|
| -1 to -115 | Known | Known, or passed on by Go | Known | Known |
| -121, no watcher | Known | Node.js cannot ask. Go passes it on. | It cannot ask. | It cannot ask. |
| -123, no reconfig | Known | Node.js cannot ask. Go knows it. | It does not ask. | It stops. |
| -124, no login | Known | `NOAUTH` | Its first read is refused, before it has shown what it is. | It stops. |
| -125, hard quota | Known | `SYSTEMERROR` | `SYSTEMERROR`, where its query hung | It stops. |

**Still open.** kazoo 2.8 sends the same bytes as Java until it is refused, and Java's programs are promised the last three errors. ZooKeeper stops kazoo with the same ones. Its process lives on, but its client must be started again. `RequiredLoginTest.anOldKazooIsRefusedWithAnErrorThatItKnows` is expected to fail.

**Cost.** A Go or Node.js client without a login learns so 2 s later.

**Tests.** `RequiredLoginTest.aLoginBehindWaitingCallsCountsForThemAsNodeNeeds`, `nodeIsRefusedWithAnErrorThatItKnowsAndKeepsItsZxid`, and `QuotaTest.clickHouseGetsAnErrorThatItKnows`.
