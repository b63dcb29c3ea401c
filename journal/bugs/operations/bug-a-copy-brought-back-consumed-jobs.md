# A copy brought back jobs that had been consumed

2027-01-10 · current

**Found by** a model, reading the data tools. It was a known issue.

**How it showed.** A batch of `tree cp` or `tree load` committed, and its outcome was lost. A consumer took its jobs. The command tried again, found them missing, and created them a second time.

**Cause.** The command asked the tree whether its commit had happened, and clients change the tree.

| Option | Verdict |
|---|---|
| Look at the parent's counter. | A producer moves it too. |
| Record each batch as an order. | All orders conflict with each other, and each goes to the audit log. |
| Stop at an unknown outcome. | The second run would bring the jobs back. |
| **Each attempt writes a receipt.** | Chosen. |

**Fix.** `EditReceipts` gives each attempt under way a key. After an unknown outcome the command reads it, and if the attempt is not there, overwrites it, so that it never lands. That replaces the guess by which `tree rm` counted its deletions, and a copy's counts are now right too.

**Cost.** One more key in each batch of some 250 nodes. No server reads those keys, so no format is new. A killed run leaves about ten, until a run that begins over a week later.

**What stays.** A second run creates whatever is missing, consumed or not. That is what the command is for.

**Tests.** `TreeCommandsTest.eachJobIsCreatedOnceThoughItIsConsumedWhileAnOutcomeIsUnknown` and the next.
