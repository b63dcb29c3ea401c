# Watches: durable subscriptions, and one-shot only in memory

2027-01-04 · current

## Problem

Each session has a durable log of events, and a writer appends to it. So the store must know who watches a node. But
ZooKeeper's watch fires once, and the user's clients set every watch again after its event.

A second problem is the reconnect. The log after the client's last zxid has all that it may have missed, and the list of
watches that it sends says which of those it did miss. That list comes in pieces, and nothing marks its end.

## Options

These were weighed by argument. For recording a watch:

| option | consequence |
|---|---|
| The one-shot watch is itself a key. | The writer must clear it and the client's next read must write it again, so each event costs a second commit. Worse, the writers of a watched node conflict with each other and with every renewal. |
| **The store records only a lasting subscription.** | Changes are logged for subscribers whose watch is not set at that moment. |

For replaying after a reconnect:

| option | fault |
|---|---|
| Replay as each piece of the list comes. | Events of different pieces come out of commit order. |
| Wait for the first other request. | An idle Java client waits up to 10 s for its events. |
| Wait for a quiet period. | A delayed piece breaks the order. |
| Send everything, since clients ignore what they do not hold. | Events are repeated on the wire. |
| **Deliver in order, and stop at a change that the client may yet ask for.** | It needs a rule for the end of the list, but seldom uses it. |

## Choice

The store knows only that a session *subscribes* to a watch, and that outlasts firing. Whether the client holds the
watch right now, and since which zxid, is known to the server in memory and to the client, who says so when it
reconnects. So firing a watch and setting it again write nothing, for a lone watcher as for thousands. A subscription
that has been idle for a timeout or two is dropped.

A new subscription is a blind write, and the read is done at its commit version. It depends on no node, so a busy writer
cannot starve it. Only a watch's first change in each transaction is logged, which keeps a lost rack's 60,000 deletes
from being 60,000 entries for each of a directory's watchers.

### Reconnecting

The server delivers in commit order for as long as the next change is one that the client has asked for, and stops at
one that it may yet ask for. It knows what may yet come, because it knows the subscriptions. Usually all are listed, and
nothing waits. If those that remain could not fill another piece, then a silence of 250 ms and three round trips ends
the list. Otherwise only another request does. The Go client may send requests before its list, so it is sent
everything.

ZooKeeper's own rule, which compares the node with the client's zxid, is applied as well, as an extra entry that sorts
after any real one. That covers a watch that the store never knew, with no special case.

## Wrong guesses

[The starting design](../architecture/starting-design.md) had the read and the registration in one transaction, and then needed a rule
against starvation. Our first rules for the end of the list were wrong too: [the simulator](../testing/simulator.md#bugs-found)
found four bugs there.
