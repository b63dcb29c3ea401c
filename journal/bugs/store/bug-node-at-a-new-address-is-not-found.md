# A store node at a new IP address was not found for 30 s

2027-01-05 · current

**How it showed.** With one node down, a second was restarted at a new address, as a pod is. The store stayed down for 28 s after that node was up again.

**Cause.** Java remembers a name's address for 30 s, and its absence for 10 s, whatever the name server says. The first redial after the node stopped filled that cache with the old address.

**Fix.** `NameCache` sets both to a second before anything is looked up. If the name server fails, the last answer is used for up to a day, so its failure stops no reconnect.

**Cost.** Up to one query a second for each name that is being dialled.

**Test.** `MovedHostTest`.
