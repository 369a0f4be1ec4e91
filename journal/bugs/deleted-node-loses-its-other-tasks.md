# The controller switched off a host whose tasks were no pods

**Found by** an independent test of the connectors.

**How it showed.** A machine's Node was deleted, and it went on as a plain host. At its next silence the controller switched it off, and a program of `perch run` was killed. And when a node had really died, its pods' tasks stayed lost for good.
The scripts are `deleted-node-loses-its-other-tasks-to-a-short-silence` and `dead-nodes-pods-stay-lost-tasks`.

**Cause.** Nothing tied a task to a pod. The controller took "Kubernetes has no pod there" for "nothing there is wanted".

**Fix.** While a node is silent or deleted, the roster records the addresses of its pods. Its host is switched off only if each of its tasks is among those, or is the machine's own address or a gateway's. The controller then deletes the tasks that it has lost.

**Not chosen.** To name each pod's task in the store costs a write for every pod, and fails for a task that has a name already.

**Cost.** A host is no longer retired by itself if one of its pods was deleted while no controller ran, and that pod's task is still there. It then takes `perch host off` and `perch host retire`. At first that was so for [any pod deleted early](dead-node-whose-pods-were-deleted-is-never-retired.md).

**Tests.** `TestOnlyASilentHostWhoseNodeHasGoneIsRetired`, and the scripts.
