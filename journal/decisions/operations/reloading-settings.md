# Reloading settings at SIGHUP

2027-01-08 · current

## Problem

A new password, a log level or an audit log needed a restart of every server, and each restart moves all that server's clients.

## Choices

**A reload takes all or nothing.** Whatever can fail comes first: the file, the JAAS file and its keytab, and last the first line of the audit log.
Then each loop is handed new settings, which it keeps in a plain field, so a request pays nothing.
A change that needs a restart does not stop the others. One file serves all roles, so it will often have such a change.

**What becomes of connections that have logged in?**

| Option | Verdict |
|---|---|
| They keep their ids. | A password that has got out would stay good for as long as its thief stays connected. |
| They lose the id, and stay open. | No client logs in again unasked, so it would get `NOAUTH` with no clue why. |
| Close all that have logged in. | That is the restart again. |
| **Close those whose login the new secrets do not bear out.** | Chosen. They are closed as in a drain, and keep their sessions. |

A SASL exchange that began under the old password is refused at its end. Without that, a client could have held one open through the reload.

**Timeouts of sessions are not reloaded.** Expiry and the trimming of logs take their horizons from them.

**A JVM will not handle a signal that was ignored when it started.** The launcher ignores SIGHUP so that a starting node survives it, and so does `nohup`.
Dropping the launcher's `trap` would have left `nohup` without reloads, in silence. Restoring the default action first would leave a moment in which the signal kills.
So the node points the signal at `getpid`, and then asks the JVM for it.

**Tests.** `SaslTest`, and `MonitoringTest.aHangUpReloadsAGoodFileWholeAndABadOneNotAtAll`.
