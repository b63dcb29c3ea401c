# A wrong password used up a user's rates

2027-01-09 · current

**Found by** a model, reading the guide to tenants against its promises.

**How it showed.** A stranger logged in as `digest:ann` with any password, and sent one refused multi of 1,000 steps. Under `--writes 10`, Ann could then write nothing for 100 s.

**Cause.** Buckets went by the name, and no server knows which password of a name is right.

**Fix.** Each password has a purse of its own buckets, which the servers share out as they do any rate. A connection pays from the purses of all its passwords, so to add one gains nothing. A purse stays while it is in use or in debt.

[We had feared](../capacity/bug-limits-held-up-releases-and-evicted-old-sessions.md#what-is-left) that a stranger could make servers keep any number. So a server keeps 1,024, of which one address may bring 32 for each name. Further passwords share one spare purse for each name.

**Cost.** A name with two passwords, or with a password and SASL, has twice the rate. On nodes that are open to all, made-up passwords multiply it, but there a client need not log in at all. Servers of 0.4 count apart from newer ones, so during an upgrade a digest user may get twice the rate.

**What is left.** A stranger who gives 32 passwords from Ann's own address, or fills the server's 1,024, before she connects, shares the spare purse with her.

**Tests.** `StrangersTest.norHerRate` and `PasswordRatesTest`, whose `evenIfTheyComeFromHerOwnAddress` is expected to fail.
