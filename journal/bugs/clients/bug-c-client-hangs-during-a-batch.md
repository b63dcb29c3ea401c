# A C client with a long batch was left hanging

2027-01-05 · replaced by [A served call is a heartbeat](../../decisions/sessions/a-served-call-is-a-heartbeat.md)

**How it showed.** With no fault, a C client whose asynchronous calls took over T/3 + 1.5 s got only the first replies. It left 2T/3 later, and with a large batch lost its session. ZooKeeper answers the whole batch.

**Cause.** That client sends no ping while a call is outstanding. The server reads the batch at once, hears nothing more, and may not answer beyond its lease. It fell silent, and did not hang up.

**Options.** Nothing that a server can send makes this client speak, short of answering all its calls.

| option | fault |
|---|---|
| Count each call as a heartbeat when it is served, as ZooKeeper does. | A paused client keeps its locks for as long as its batch lasts. |
| Count the socket's taking of replies. | The kernel of a paused process takes megabytes. |
| Only hang up. | It saves the session, but no long batch ever ends. |
| **Send more than the sockets can hold.** | It costs bandwidth. |

**Fix.** `Liveness` does the last, which mirrors how [a backlog](../../decisions/capacity/a-dead-clients-backlog.md) is read. A client whose xids begin at the Unix time, as only the C library's do, is sent 40 MB of padded answers to pings
when it has been silent for almost T/3 with calls outstanding. If that leaves within 1.5 s, its start counts as a sign of life. A wrong guess at the client costs only padding, or a connection.

Any client whose lease has lapsed while it waits for answers is now hung up on: the C client at once, and others after T/3 in which they heard nothing, because kazoo and the Node.js client ping only then.

**Cost.** 40 MB about every T/3 for each C client whose calls wait that long, and at most four such at once on a loop. On a link of under about 250 Mbit/s the batch ends in a connection loss, and the session lives on.
A client that waits in silence for longer than any stock one is now disconnected, so `BacklogTest.aLatePingAtASwampedLoopIsNoticed` sends its ping after 7 s, and no longer after 10.

**Attempts to break it.** Ten batches on one loop held. The padding went on after the last reply, and now ends with it.
A stranger could draw 40 MB with a suspect handshake and a write, as often as it liked, and fill a loop's four probes. We made all the connections of a server on which no write had succeeded share one probe a second (`ProbeAllowance`). At first a multi did not count, and four clients that sent only those lost their batches (`BacklogTest.soDoSeveralThatSendOnlyMultis`).
The same held for clients that change nothing, since the allowance served one at T = 4 s and three at 10 s (`andSeveralThatChangeNothing`). Whoever attacked that fix found both.
So the allowance now covers only what a stranger gets for nothing, the probes for a suspect handshake. Any other takes calls that have waited for over a second. Connections that have not written share two of a loop's four, so a writer still finds room.
That costs something: a stranger who can keep calls waiting, as on an overloaded server, can keep those two busy, with as much padding as it reads.

We looked again for a plainer way. A session that owns no ephemeral could be kept alive with no proof, but its batch may create one later. TCP's window would show reading sooner, but Java does not tell it, and a proxy hides it too.
The first of those was built after all, when [a dozen clients lost their batches together](bug-c-writers-lost-their-batches.md).

**Still open.** Buffers that hold a whole probe make a paused client look alive for another T/3, so `BacklogTest.soDoesOneBehindBuffersThatHoldAWholeProbe` is expected to fail. No fix is possible that still answers the batch. This client writes nothing until its last call is answered,
so all that a server sees is that its bytes are taken. Behind such buffers that is the same for a client that reads, which must get its replies, and for one that is paused, which must lose its lock.

**Tests.** In `BacklogTest`: `aCClientWhichNeverPingsDuringABatchGetsAllOfIt`, `aCClientThatIsPausedDuringABatchLosesItsLockInTime`, `aClientThatGivesNoSignOfLifeDuringABatchIsHungUpOnInTimeToMove` and
`aClientThatPingsOnlyWhenItHearsNothingGetsItsWholeBatch`; `strangersDrawOnlyOneProbeASecond`.
