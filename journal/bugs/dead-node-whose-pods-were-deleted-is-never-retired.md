# A dead node whose pods were deleted by force was never retired

**Found by** an independent test of the changes since 0.7. No release had it.

**How it showed.** A node's machine ended, and its pods and its Node were deleted at once. Its host stayed in the fleet for good. The script is `dead-node-whose-pods-were-deleted-is-never-retired`.

**Cause.** Since [an earlier fix](deleted-node-loses-its-other-tasks.md), a host is retired only if each of its tasks is known to be a pod's. The roster recorded pods only once their node was silent or deleted, and these had gone by then. That fix had also changed the row of the test that showed this.

**Fix.** Every replica of the controller notes each pod's deletion. The leader asks the store for that pod's task, and keeps its address in the roster for as long as the task is on the node.

**Not chosen.** To record every pod in the roster rewrites a large ConfigMap for each new pod, and holds only some 35,000. To mark a pod's task in the store changes a stored format, and misses the pods that were made before.

**What is left.** A pod that is deleted while no controller runs, or before it has reported its address, still keeps its dead node's host from being retired.

**Cost.** One read of the store for each deleted pod, and one a second for each task that has outlived its pod.

**Tests.** The row "one whose pods have been too" of `TestOnlyASilentHostWhoseNodeHasGoneIsRetired`, `TestTheRosterKeepsOnlyTheTasksThatOutliveTheirPods`, and the script.
