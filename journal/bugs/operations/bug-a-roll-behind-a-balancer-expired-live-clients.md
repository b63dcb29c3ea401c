# A roll behind a balancer expired live clients

2027-01-10 · current

**How it showed.** A model, trying other people's reports, put 200 idle Java clients with a timeout of 6 s behind the guide's HAProxy. `roll` exited with 0, and in three runs 32, 7 and 5 had lost their sessions. A plain loop lost some too.
An earlier check had seen `roll` skip three slow servers and succeed, and put all clients on one cold server while another was down.

**Cause.** Behind one address a Java client sleeps for up to 2 s before each attempt, and `roll` reckoned with 1 s. HAProxy chose the stopped server for up to 6 s, and kept each client that it sent there for 3 s. It took a restarted server back only after 4 s, while the detours already steered towards it.

**Fix.**

- A server that has `server.proxy-protocol-from` closes its port, and serves on for 7 s before it sends anybody away. That is what makes the copies of the old example safe, with or without `roll`. The last server, and one without clients, do not wait.
- No server can tell a client with one address from one with all. So every detour is reckoned at 2 s, with 3 s for the stopped server. No client takes more than six, since kazoo doubles its pause at each.
- `roll` waits 5 s after each server. It restarts none while another is missing, and at its end looks for servers that were not in its plan. A server counts as restarted only if another process answers under its name.
- The guide's example has `option redispatch 1`, and checks `/ready`. Unchecked backups keep an overload, in which no server is ready, from shutting everybody out.

**Not chosen.** To change only the guide leaves every copied configuration. To spare only proxied connections the detours misses a balancer without the PROXY protocol. To wait 7 s at every SIGTERM would delay all who have no balancer.

**Cost.** Behind a balancer a server takes 7 s longer to stop. A roll takes 5 s more for each server. With three servers, a session whose timeout is between 6 and 18 s takes no detour, and so may move more often.

**Left.** A server of 0.6 gives no notice, so the roll that upgrades it is no safer than a plain loop. Nor does a server behind a balancer without the PROXY protocol. Both need `option redispatch 1` for short timeouts.

**Tests.** `DrainTest.clientsAreServedOnWhileABalancerTakesNotice`, `RollRulesTest`, and `RollTest.noServerIsRestartedBesideAMissingOneOrSkipped`.
