# Between two hops, a pod did not hear from its owner

**Found by** an independent test of the Kubernetes connector, in the release.

**How it showed.** With two nodes, a pod that keeps its name waits between hops for as long as the drain lasts.

| Script | What happened meanwhile |
|---|---|
| `orphaned-statefulset-loses-its-moved-pod` | Its set was deleted with `--cascade=orphan`. The second hop gave the pod that owner back, and it was collected. |
| `statefulset-scaled-to-zero-keeps-its-moved-pod` | Its set was scaled to zero, and it ran on. |
| `pod-deleted-between-hops-comes-back` | `kubectl delete pod NAME` deleted an empty twin, and the controller made another. |
| `moved-pod-keeps-its-statefulset-from-replacing-another` | Its set kept trying to create it, and so replaced no later pod. |
| `eviction-says-a-pod-has-moved-that-stays` | Just after the second hop, a new eviction was taken for a repeat of the first. |

**Cause.** The pod belonged only to its PodMove, which had a copy of its owners from before the first hop.

**Fix.** The pod gets back only the owners that its PodMove still has. The controller reads a StatefulSet's scale, and deletes the pod when the set would. The policy `perch-names` refuses to delete an empty record by name, and says which pod runs.
The second twin belongs to the set from the start, and shows the running pod's readiness while it has no node. An eviction is new if it names the present UID, or the pod's new node has a taint that it does not tolerate.

A second hop on the same node would bound the wait, but an address has one sandbox on a node. Refusing the first hop would leave two nodes undrainable.

Passing that deletion on to the pod was rejected on paper. The scheduler and node controllers delete twins too, and one mistake would kill a pod.

**Tests.** Those scripts, `holds-pod-between-hops-ends-with-its-owner`, `TestAPodThatIsOrphanedBetweenHopsStaysSo`, `TestASetSeesItsPodBetweenHops`, `TestANewEvictionIsNotTakenForARepeat` and `TestAPodBetweenHopsEndsOnceItsSetIsScaledBelowIt`.

**Cost.** The controller may read StatefulSets.
