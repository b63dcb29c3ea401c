# No room is a system error

2027-01-08 · current

**The problem.** A full store, and a server with no room for a watch, answered `QUOTAEXCEEDED` (-125). kazoo 2.8, which is Debian's, has no name for that code. Its connection thread ends,
and the application loses its locks. [The first fix](../../bugs/clients/bug-a-full-store-killed-old-clients.md) spared only Node.js and Go, which show by their handshake. It called the rest impossible, because
an old kazoo and a new one send the same bytes and "need different answers".

**The wrong guess** was that last step. They needed different answers only because we had promised that code for want of room. ZooKeeper sends it only for a hard quota that an operator has set.

| Option | Verdict |
|---|---|
| Keep the code, and tell users to upgrade kazoo | A refusal costs a lock, on the day when the store is full already. |
| A setting that picks the code | Its default would have to be the safe one, so it adds nothing. |
| `CONNECTIONLOSS` | Curator retries it, and it says that the outcome is unknown, which is false. |
| **`SYSTEMERROR` (-1) for every client** | Chosen. Every library has a name for it or passes it on, and none retries it. |

`QUOTAEXCEEDED` is left for a hard quota, and Node.js and Go still get `SYSTEMERROR` for that. A write that meets both a full store and a quota gets `SYSTEMERROR`. The code is chosen where the
write is decided (`TreeTransaction.checkRoomFor`), so a multi's steps and the replies in a receipt have it too. The price is that an application which told a full store by the old code must change.

The history checker still counts a system error as a broken promise of *service*. Its workloads fill no store, and it never excused the old code either.

**The counter.** `signalbox_quotas_exceeded_total` stayed at 0 through 60,228 refusals by a hard quota. It counted only recounts that found a subtree over its limit, which a hard limit prevents.
A refusal is now counted where its reply is queued. Counting it where it is decided would count each attempt of a transaction.

**Tests.** `FullStoreTest.everyClientIsRefusedWithAnErrorThatItKnows` and `QuotaTest.eachRefusalIsCountedAndNodeJsGetsAnErrorThatItKnows`.
