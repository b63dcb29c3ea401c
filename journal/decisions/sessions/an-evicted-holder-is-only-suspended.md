# An evicted holder is only suspended before its lock passes on

2027-01-09 · current

**The problem.** In 0.4 an evicted holder was `LOST` before the next one had the lock. Since ["expired" waits for the nodes](../../bugs/sessions/bug-a-client-was-told-expired-before-its-nodes-were-gone.md), it is only `SUSPENDED`. We looked for a way to have both, on paper, and found none.

A stock client becomes `LOST` and opens a new session in one step. From then on its recipes take any node with their prefix for their own. So its nodes must be gone before it is `LOST`. And a lock passes on at the very moment when its node goes.

| option | fault |
|---|---|
| Tell a holder at once, and only waiters late. | One session may hold one lock and wait for another. And a holder that asks again with the same prefix finds its old node. |
| Put a stand-in with another name in the node's place. | The next waiter hears of a delete, and a recipe that does not know the name takes the lock. A lock of one fixed name has no other. |
| Tell it at once, and hide the old nodes from its new session, or hold that back. | Nothing ties the new session to the old but a host, which a proxy hides. |
| Delete the nodes and say "expired" together. | The two race, and the holder loses its timeout in which to stop. |

**The choice.** It stays. `SUSPENDED` is when any holder must stop, and is all that one gets which is cut off. The other order gave a lock two holders that both followed the rules.

## An attempt, which we undid

A handshake in the last 2.5 s before the session was due was told "expired", once a notice had been committed. The calls of every session that began after it waited until the old nodes were gone. In nine runs with timeouts of 4 to 40 s, Curator and kazoo were `LOST` 1.9 to 2.6 s before their lock passed on, and saw no old node.

A model that tried to break it got two holders in two ways: a planned move left the notice behind, and a second eviction reset it. And after an outage the client was told so early that all new sessions waited for 27 s. The notice would have to travel with the session through every copy, and be timed by the store clock. So a design may exist. [This is the code.](an-evicted-holder-is-only-suspended.patch)

`ToldExpiredTest.anEvictedHolderIsToldBeforeItsLockPassesOn` is expected to fail.
