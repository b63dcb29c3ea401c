# Servers never found store nodes that had all moved

2027-01-10 · current

**Found by** a model, testing the operator's tools.

**How it showed.** All three store nodes moved, and `store.nodes` was updated, which needs no restart. The store served, and a running server did not until it was restarted.

**The cause.** Only store nodes read the list again. Servers, `archive` and `standby` knew the first list, and the members that those nodes had named.

**The fix.** A store's client that hears no node also dials what its configuration's file names now. Those become its seeds once its own store answers at one. Another store there is ignored, and does not count as a replacement, so a file that is edited ahead of a move ends no server. A server's health check and console look there too. `ListedNodes` reads the file on another thread, and only when asked.

**The cost.** One read of the file a second while the store is silent. A list that was given by `--set` or `--join` stays as it is.

**Tests.** `OneVoiceTest.aRunningClientAndOperatorFindNodesThatHaveAllMovedOnceTheyAreListed`, `ListedNodesTest`.
