# An export gave lost versions out again

2027-01-10 · current

**Found by** a model that read the code, and shown on real processes.

**How it showed.** A node had version 1 in history that a restore lost. After an export, its next set on ZooKeeper gave it version 1 again.

**Cause.** Servers [skip a loss's versions when a node is next changed](../recovery/bug-lost-versions-came-again.md), and the export wrote each node as it was stored.

**Fix.** It writes the highest version that the node may have had, for its data and its ACL. An export from a backup also skips its own loss.

**Cost.** ZooKeeper cannot put that off. So a client that has kept such a node's version has one conditional write refused. The export warns of that.

**Test.** `ExportedSessionsTest.versionsOfLostHistoryDoNotComeAgain`.
