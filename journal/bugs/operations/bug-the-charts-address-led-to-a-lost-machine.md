# The chart's address led to a lost machine

2027-01-10 · current

**How it showed.** A model, testing the chart, connected Java clients with a timeout of 30 s as its notes said, and lost a server's machine. Of that server's clients, 11 of 36 and 13 of 33 expired. With the pods' names, 0 of 38 did.

**Cause.** The notes gave one address, the Service, which keeps a dead pod for 40 to 50 s. A Java client gives each attempt its timeout divided by the number of its addresses.

**Fix.** The notes and the guide give every server's name. A name follows a new pod only after the name server's 30 s and Java's 30 s, so the servers' `minReadySeconds` adds up to 60 over an update.
We first gave each server 60. The controller then waited 96 and 121 s between them, which came close to the five minutes of `helm upgrade --wait`.

**Not chosen,** all on paper. A Service for each server needs no wait, but adds an object for each. The Service as a fourth address gives a client a second way to the dead pod, at a quarter of its timeout. A headless Service is still one address to the Java client.
The fourth address was added after all, since [Go clients were cut off without it](bug-the-charts-names-cut-off-go-clients.md).

**Cost.** An update takes one or two minutes more. A client that keeps the old address is as exposed as before.

**Test.** `ChartTest.itsNotesGiveClientsEveryServersName`.
