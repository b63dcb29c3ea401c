# Refused multis killed a majority of the store

2027-01-05 · current

**How it showed.** A client with no permissions opened 585 sessions, and in each sent two multis of 58,000 refused deletes. Two of three store nodes ran out of memory.

**Cause.** The reply, of 13 bytes a step, went into the batch's receipt, and a full store took that as essential. Passed checks did the same, and so could reads between refused writes.

**Fix.** The receipt of a batch that has changed nothing is compressed, which makes 2 kB of that reply, and such a batch ends before a read that would take its replies past 2 kB.
What a receipt has over 512 bytes counts against [the store's second mark](../sessions/bug-cleanup-under-a-long-acl-killed-the-store.md), where the request gets `QUOTAEXCEEDED` and a small receipt.
A large multi of deletes frees more than its receipt takes, and so always passes.

**Cost.** The compressed form needs the format of 0.3. A pipeline of refused writes and large reads takes more commits (`Batching.endsBeforeUnearned`).
A tester of the stock clients measured that once: 1,500 pipelined pairs of a refused create and a get of a 3 kB node took 4.9 s, against 0.2 s on 0.2.

**Attempts to break it.** It held. Beside `bench greedy --kinds refused-multis` an honest request waited 0.9 s at most.

**Tests.** `AmplificationTest.whatChangesNothingLeavesASmallReceipt` and `aRefusedMultiIsAnsweredFromItsReceiptIfTheOutcomeIsLost`.
