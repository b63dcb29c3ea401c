# Deleting the namespace never ended

2027-01-10 · current

**How it showed.** A model, testing the chart, ran `kubectl delete namespace`. One store pod stopped, and the other two were held for the 200 s that it watched. Only `store.maxHoldSeconds`, a week, would have ended that. 0.6 does the same.

**Cause.** Kubernetes 1.34 deletes a namespace's pods first, and its other objects once they are gone. So the hook saw its StatefulSet and its rights, and waited for a replacement that the namespace refuses.

**Fix.** The Role may read its own namespace, and a pod goes at once if that is being deleted, which cannot be undone. Any other answer changes nothing. All pods had stopped 11 s after the command.

**Cost.** One more request at each look. Whoever installs the chart must be allowed to read the namespace, to grant that.

**Tests.** `DepartureTest.aPodGoesAtOnceWithItsNamespace` and `aRoleThatHidesTheNamespaceChangesNothingElse`.
