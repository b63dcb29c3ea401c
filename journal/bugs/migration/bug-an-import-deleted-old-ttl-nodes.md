# An import deleted the TTL nodes of ZooKeeper 3.5.3

2027-01-09 · current

**Found by** a model, trying other projects' bug reports on 0.4.

**How it showed.** The import said `Imported and verified`, and such a node was gone seconds later. Its child stayed as an orphan, which could be read but neither listed nor backed up.

**Cause.** 3.5.3 marked a time to live by the top bit of the owner alone. We took that for a session that had ended, and the expirer assumes that an ephemeral has no children.

**Fix.** That mark is read as a time to live. It needs no option: as with today's mark, the 16 bits below it must be zero, and no live session may have that id. Any other node with both an owner and children is refused by name.
The import also warns of digests that are too long for SHA-1, whose owners would get `NOAUTH`.

**What stays.** A time to live of over 34 years, which only 3.5.3 allowed, still looks like an ended session.

**Cost.** None.

**Test.** `OddNodesTest`.
