# A newcomer on Kubernetes and in the code

2027-01-10 · current

A model that had never seen the project followed the Kubernetes guide, traced three paths from the architecture, read the manual, and checked the last tests that were changed for 0.6.

## The Kubernetes guide

It used the release's chart, Helm 4, the real control plane and the stand-in kubelet, with five machines in three zones. It departed from the guide in three ways: no image was built, heaps and loops were made small, and `nsenter` took the place of `kubectl exec`.

| Step | What happened | Change |
|---|---|---|
| Install | It worked, in 15 s. | |
| `kubectl drain` "as usual" | It was refused for the pods' `emptyDir`. | The guide gives the option. |
| `helm upgrade --set ...` | It lost `image.repository`. | The guide gives the command. |
| The same after `kubectl scale` | Helm 4 failed with a conflict, after it had begun to roll the servers. | The guide scales through Helm, and has the remedy. |
| A larger `store.volume.size` | Kubernetes refused it. | The guide orphans the StatefulSet. No pod restarted. |
| Deleting a claim, to move a pod | `kubectl` waited for the pod. | The guide adds `--wait=false`. |
| Four store pods to three, three servers to two, and a new image tag | They worked. | |
| Zero store pods and back, and a new install on the old volumes | A znode was still there. | |
| **A mistyped setting, and then the deletion of a healthy pod** | **The store stopped** until a rollback. | The chart is fixed. |

**The fault.** A real kubelet rewrites a ConfigMap's file under running pods, and the stand-in never did. So the model rewrote it. The preStop hook then refused the new file and ended, and a second node stopped beside the one that could not start.
The hook now reads a copy from its container's start, and the same steps held the pod. A ConfigMap for each revision was rejected on paper: Helm would delete the old one while pods still need it.

The checker's clients ran until the servers had shrunk. They had 67,098 requests answered, and every promise held. The longest gap between another client's writes was 618 ms.
`KubernetesTest` has the mistake as a new step, and its main story passed once, with 115,779 requests. That step had a gap of 5.5 s, at a load average near 100, and its cause was not found. The other steps had up to 1.8 s.

**Not run:** that new step against the old chart, the story of the options, Helm 3, a real change of version, and the enlarging of a claim, which needs a storage driver.

## The architecture and the manual

This was by reading alone.

- A write got lost between `Router` and `GroupCommit`, since the page named none of the three classes there. "The next step" meant a paragraph, right after `Step` had been defined. Nothing said that a connection's parts are its superclasses.
- A reconnect had two sentences, and a promotion one row of a table. Each now has a section.
- The gate's table lacked `MISSING_LOGIN`. The table on shedding did not name its command, and a link to the planned move led to the import.
- About forty sentences of the manual were rewritten. Most had a pronoun with two meanings. The generated references were not read.

## The changed tests

The model read every change to an existing test, fake or checker from `8f60db04` to `67cff7e3`. It ran none of them for this.

| Change | Verdict |
|---|---|
| `UnprovenListEndTest`, `WatchListTest` | As strict about events and their order. **Weaker in one point:** two cases now accept one hang-up where they demanded an answer. [That is the fix's stated cost](../bugs/clients/bug-a-call-of-node-never-ended.md). |
| The simulator's Go, in `WireClient` | **Kinder than the stock client.** It always reorders a repeated list, so no seed meets a Go that draws the same order twice. |
| `BackupAndRestoreTest` | As strict. It has the same freeze and assertions. |
| `Rig`, `VersionedMap`, `Replay`, `History`, `Simulation`, `SimulatedNetwork` | They decide the same, more cheaply. Every probe of `Replay` is added before it sorts them. |
| `Fault`, `DiskFaults`, `SimulatedDisk` | One more fault. A seed goes by a fault's name, so the old cases are unchanged. |
| `bin/test` | It runs the same classes. |
| `BareTlsTest`, `ConfinementTest`, `StoredBytesTest`, `CatchingUpTest`, `Bottleneck`, `FullStoreTest`, `PagesTest`, `ShardTest`, `PacedHerdTest`, `MovingWatcher`, `RollTest`, `SlowLogTest`, `TenantLimitsTest` | They gain cases or assertions, or only move code. `CatchingUpTest` and `SlowLogTest` each gain one that is expected to fail. |
