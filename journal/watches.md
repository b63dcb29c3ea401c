# Watches: durable follows, one-shot in memory

**The problem.** Each session has a durable log, and a writer appends to it. If a one-shot watch is
itself a key, then the writer must clear it and the client's next read must write it again. The fleet
renews every watch, so each event would cost a second commit. Worse, the writers of a watched node
would conflict with each other and with every renewal.

**Chosen.** The store knows only that a session *follows* a watch. That outlasts firing. Whether the
client holds the watch right now, and since which zxid, is known to the server in memory and to the
client, who says so when it reconnects. So firing and re-arming write nothing, for a lone watcher as
for a crowd. A follow that has been idle for a timeout or two is dropped.

A new follow is a blind write, and the read is done at its commit version. It depends on no node, so a
busy writer cannot starve it. The starting design had the read and the registration in one transaction,
and then needed a rule against starvation.

The price: changes are logged for followers who are not armed. Only a watch's first change in each
transaction is logged, which keeps a lost rack's 60,000 deletes from being 60,000 entries for each
directory's watchers.

## Reconnecting

The log after the client's last zxid has all that it may have missed. The client's list says which of
those it did miss. The trouble is that nothing marks the end of that list.

| option | fault |
|---|---|
| Replay as each piece comes. | Events of different pieces come out of commit order. |
| Wait for the first other request. | An idle Java client waits up to 10 s for its events. |
| Wait for a quiet period. | A delayed piece breaks the order. |
| Send everything; clients ignore what they do not hold. | Repeats on the wire. |

**Chosen:** deliver in commit order for as long as the next change is one that the client has asked
for, and stop at one that it may yet ask for. The server knows what may yet come, because it knows the
follows. Usually all are listed and nothing waits. If those that remain could not fill another piece,
a quiet of 250 ms and three round trips ends the list; otherwise only another request does. Go may send requests before its
list, and gets the last option.

ZooKeeper's rule (compare the node with the client's zxid) is applied as well, as an extra entry that
sorts after any real one. It covers a watch that the store never knew, with no special case.
