# Limits held up releases, and evicted sessions that could stay

2027-01-09 · current

**Found by** models that tested the operator's tools and read the code.

| How it showed | Cause | Fix |
|---|---|---|
| A release behind over 2,048 delayed calls failed. | Only decoded calls were searched, and a hang-up dropped the others. | The newest deletes are noted as they enter the backlog. A connection retires only once its releases are decoded. |
| A session from before a limit was evicted if a connection broke before its login. | Its age was inferred from its previous epoch. | Its state keeps its first epoch, in format 0.5. One without counts as old. |
| A session was evicted for coming back from a full subnet. | The same rule. | A limit on addresses refuses only new sessions. |
| A stranger's wrong password took a user's seats. | Seats went by the name. | Each password has the whole room to itself. |

To owe every resumed session a seat needs no format. But a client would then pass the limit by reconnecting before its login.

**Cost.** Eight bytes in each session's state. Until an upgrade is confirmed, that reconnect does pass the limit. A name that is used with two passwords has twice the sessions.

**An attempt to break it** showed that old sessions were evicted as they added a new password. A session that is older than the limit now always gets its seat. We first spared each owner of an ephemeral too, and the same tester passed the bound that way.
So a younger session that adds a password which has no room left is taken away, as for any login.

## What is left

**A release still waits for up to T/3 while a credit is owed** (`TenantLimitsTest.norDoesItWaitForMoreThanASecond`, expected to fail). Order, the rate and an answer without error cannot all hold for one that must not wait.
We refused the calls ahead of it after a second, and undid that. A tester of the fix showed that eighty kazoo threads that only took locks then kept losing their calls and connections, where they had only been slowed.

**A wrong password still used up a user's rates,** which has [since been mended](../security/bug-a-wrong-password-used-up-a-rate.md). We weighed two ways, and built neither. Buckets for each password let a stranger make every server keep and exchange any number of them, on the loop that keeps time.
To bind a limit to the passwords that are connected when it is set makes it lapse in silence when one is changed.

**Tests.** In `StrangersTest`: `aReleaseBehindThousandsOfLimitedCallsFreesTheLock`, `aWrongPasswordDoesNotUseUpAUsersLimit` and the next. In `TenantLimitsTest`: `anOldSessionStaysThoughItsFirstConnectionUnderTheLimitBrokeBeforeItsLogin` and the next.
