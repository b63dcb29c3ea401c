# The store counted on a node whose disk hung

2027-01-09 · current

**Found by** two models, testing the store of 0.4.

**How it showed.**

- `status` said that any node might fail, beside a voter without data whose sync had taken 22 s. After SIGTERM to another voter nothing committed.
- It said the same beside a nearly full disk. The next stop made the store refuse writes.
- A full store was emptied, and stayed full for as long as the hung node ran.
- Once all its seeds had been replaced, a server's `mntr` counted a store node as out.

**Cause.** Each place had its own idea of a working node. `status` went by the round that a voter had *received*, and only the log of sections had a durable round. Fullness heeded any node's word, though a hung one would never apply a delete. And each question began again at the seeds.

**Fix.** A report now says whether its node can vote, and whether it can log. A sync of over 2 s rules either out, as it already did in elections. `status`, the change of voters and both marks of fullness go by that.
A node that cannot log loses its say on fullness only once it is also behind. A nearly full disk is no spare copy, unless the store is full already. An operator whose seeds are all gone asks the members of its last answer.

**Not chosen.** To leave out every node that is some seconds behind would be simpler. But a small node that is behind and still working needs the writes to stop, or it outgrows its memory.

**Cost.** While a majority's disks stall for over 2 s, `status` says that the store is not serving, which is true.

**Tests.** All of `AilingNodeTest`.
