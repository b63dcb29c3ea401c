# Cleaning up under a long ACL ran the store out of memory

2027-01-05 · current

**How it showed.** A client died that had 60,000 empty ephemerals under a watched parent with an ACL of 60 kB. Every store node ran out of memory, and again after each restart.

**Cause.** Each delete logged a change of the parent with a copy of its ACL, to be kept for 83 s. A delete is essential, and nothing limited what essential transactions add.
Long paths multiplied likewise, once for each subscriber and each history.

**Fix.** First, a change leaves little.

- An ACL of over 512 bytes is stored once, under its hash (`LongAcls`), and goes when the last change that refers to it is trimmed. A server's tail reads those that it has not
  seen lately, and holds later news back meanwhile (`AclResolver`). To store it once for each transaction would have been simpler, but no help against deletes that come one at a time.
- A delete goes to the shared feed if its copies for the subscribers would pass 4 kB, and a history leaves a long path to that feed. Version 0.2 reads both already.

Second, whatever is left is counted. An essential transaction whose events and receipts outweigh the nodes that it frees is *deferrable*, and the store refuses those at a second mark,
a fifth above the first (`Headroom`). It is then tried with each change logged only once, which lets an ordinary delete or expiry through. If that is still too much,
a client's request gets `QUOTAEXCEEDED`, and a cleanup waits for trimming. Ticks, heartbeats and trimming are never deferrable.

**Cost.** References need the format of 0.3. Until that is confirmed only the second mark protects a store, and only under a leader of 0.3. A write that fires a watch under a long ACL
makes one more read, and a server waits for one read when it meets a new one.

**Attempts to break it.** Two succeeded: [the second mark kept locks alive](bug-an-overfull-store-kept-locks.md), and [long paths got past it](../capacity/bug-deletes-of-long-paths-passed-the-second-mark.md).

**Tests.** `AmplificationTest`, from `aParentsLongAclIsStoredOnceHoweverItsChildrenGo` on; the servers' `FullStoreTest.farPastItsMark...`; the store's
`FullStoreTest.whatIsDeferrableStopsAtASecondMarkThatARestartDoesNotRaise`.
