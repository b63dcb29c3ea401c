# A stranger's receipt went too soon

2027-01-09 · current

**Who found it.** We had accepted it as a cost of [one receipt for a transaction](../../decisions/requests/one-receipt-for-a-transaction.md).

**How it showed.** A server lost a commit's outcome and was paused. The session that held the receipt ended, or wrote elsewhere. All other sessions of that transaction then got `CONNECTIONLOSS`.

**Cause.** That receipt was the only proof.

**Options.** A marker for each transaction would cost every write. A read at the version before the erasure works for 5 s only.

**The fix.** Whoever takes a session over or ends it depends on its receipts anyway, and appends a fence to its server's feed. That fence now names them. A `Doubt` that finds the receipt erased searches its own feed. Servers of 0.4 read past those bytes, so it needs no new format.

**Cost.** Up to 49 bytes in a fence, and two more rows read at a session's end.

**Tests.** `SharedReceiptTest.theOthersAreAnsweredOnceThoughTheHolderHasErasedItsReceipt` and the next.
