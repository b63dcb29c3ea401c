# A pod's hook took doubt for an uninstall

2027-01-10 · current

**How it showed.** A model, testing the chart, followed the guide to enlarge volumes while a pod was held. At `kubectl delete statefulset --cascade=orphan` the pod stopped, and no write succeeded for 6 and 10 s.
It found the next two cases by reading, and the last two came up during the fix.

**Cause.** The hook must end in an uninstall, and knew one by signs that have other causes.

| The sign | Its other cause | Now |
|---|---|---|
| The StatefulSet is gone, or being deleted. | An orphaning delete. | The pod goes at once only if it still has an owner, and the set has no `orphan` finalizer. |
| The first answer is 401 or 403. | An API server that is starting. | The pod is taken to be replaced. |
| A later answer is. The pod then took no turn. | A token has expired, so two held pods would stop together. | It must be spare at 30 looks in a row, and then goes in its node's turn by the store's clock. |
| No node answers. | The hook is starved, or its certificate does not fit. | That counts only if the node's own `/live` fails too. |
| The store has been out for 30 looks. | An outage in mid-shrink. No pod replaces a surplus one, so its data would be gone. | A surplus pod stays. |

**Fix.** One rule ends an uninstall in place of those: an orphan, or a pod that the API server refuses, goes once no server has ticked at 15 looks in a row. A refused pod also goes if the store has seemed out at 30, since an uninstall takes the nodes' names too.

**Not chosen.** To read the token's expiry tells an expired token from a deleted account, but not a deleted account from an uninstall. To hold every refused pod for good would hang an uninstall, and at the end of the week the kubelet would stop two together.
To let an orphan go when all its peers are being deleted fails if one is down and the other two are held.

**Cost.** An uninstall takes about 20 s longer. A pod without rights waits 30 s, and then up to 20 s for each member.

**Left.** A pod that the API server refuses, and that cannot resolve its peers' names for 30 looks, goes though it may be needed. A pod with a token may stop in the same second as one without.

**Tests.** `DepartureTest` takes the hook through each case, look by look.
