# A chart without a controller

2027-01-10 · current

## Problem

There was no chart. With a plain StatefulSet, a model scaled the store from four pods to three. The three stayed ready, the disruption budget allowed an eviction, and that stopped the store.
A pod that came back on a removed node's volume exited at every start.

A budget cannot be the whole answer. It governs evictions only. And a store's pods must start in parallel, with which a rolling update deletes the last pod even while the first is down.

## Options

Only the last was built. The others were judged on paper.

| Option | Evictions | Rolling update | `kubectl scale` | Cost |
|---|---|---|---|---|
| A budget on `/ready` | Unsafe | Unsafe | Unsafe | None |
| Helm hooks that run `remove` and `roll` | Needs the probe below | Safe | Unsafe | Only `helm upgrade` is guarded |
| A controller | Safe | Safe | Safe only through a resource of its own | One more process to run and upgrade, with a large library |
| **Ready means "may stop", and a preStop hook holds the pod** | Safe | Safe | Safe | Healthy pods show as not ready, and held ones as terminating |

No traffic follows a store pod's readiness, so the budget can have it to itself. A terminating pod keeps its address and its name, and serves for as long as its hook runs.

- **The hook asks Kubernetes why it is stopping.** If the StatefulSet has shrunk below it, it runs `remove`, and waits for as long as that is refused. If the set is gone or at zero, it returns at once, or an uninstall would hang.
- **Pods take turns,** by a compare-and-set on a ConfigMap, and ask the store again once it is theirs. Three that are deleted together would otherwise all be told yes. A turn ends when its pod is gone. No time ends it.
- **The grace period is a week.** A held pod serves, so a long hold costs nothing, and at its end the kubelet would stop the store.
- **A store that is out for 30 looks lets its pods go,** since a change that mends it must be able to roll.
- **Only the founders are in `store.nodes`,** so resizing restarts no pod.
- **A removed volume is emptied by its own node** (`--rejoin-if-removed`). Kubernetes can delete the claims of pods that are scaled away, but would do so even where the removal had not finished.

The hook and the init container make five kinds of single request, with no watch and no cache. The JDK's HTTP client does that, so we took no library for it.

## The test

`KubernetesTest` has the real control plane of 1.34.3, and a stand-in for the kubelet. Every pod gets a new address. All the while, no two of the first three store pods may be down together.
This is one run, on eight cores that were shared. One more client wrote every 20 ms.

| Step | Took, s | Longest gap between its writes, ms |
|---|---|---|
| Install | 15 | |
| Evict each store pod and a server | 63 | 240 |
| Lose a machine, and update meanwhile | 61 | 946 |
| Delete all three store pods at once | 65 | 274 |
| Three to four | 21 | 161 |
| Four to three, and evict | 58 | 366 |
| Three to five, with the removed volume | 20 | 178 |
| `kubectl scale` to three, two, and three | 66 | 520 |
| Four to three while the fourth is dead | 29 | 125 |

The checker's 254 sessions had 88,000 requests answered, and every promise held. An earlier run had gaps of up to 1,011 ms.
A later one, at a load average of up to 90, also held every promise. Its gaps were under a second, but for **10.4 s in the last step**. That fits the writer's own server having been on the lost machine,
since a Java client waits two thirds of its 15 s for a silent one. We did not confirm it: a run that passes keeps no logs.

## Wrong guesses

- The test first demanded that no pod be ready once the fourth had died. One was. With four nodes in three zones, two share a zone and so no partition, and the dead one's neighbour really may stop. The test now demands that every eviction is refused.
- The hook first let a pod go if it found no store. But its own JVM may be too starved to hear the answers in time. It now waits.
- It also took every refusal by the API server for an uninstall. A token may expire during a long hold, so only a refusal of its first question means that now.
- Helm's certificates were refused, since it writes RSA keys as PKCS #1. Nodes read those now.

Later, [every doubt came to hold a pod](../../bugs/operations/bug-a-pods-hook-took-doubt-for-an-uninstall.md).

## What is still open

A pod whose container is not running has no hook. If it is scaled away it stays a member, and the others refuse to stop until somebody runs `remove`. A controller could do that by itself.
Shrinking takes the highest numbers, whatever their zones.
