# With every node tainted, no controller could start to lift the taints

**Found by** an independent test of the connectors.

**How it showed.** A firewall silenced every agent, and the controller's pods were replaced meanwhile. After the fault no new pod ran in the whole cluster (`tainted-nodes-never-get-a-controller`).

**Cause.** Only the controller removes the taint `perch.example/unreachable`, and its own pods did not tolerate it.

**Fix.** They tolerate it. That alone would let the scheduler choose a node whose agent is dead, where a pod never gets a network. So such a node also has that taint with the effect `PreferNoSchedule`, which the controller does not tolerate.
A controller of 0.7 removes taints by their key, and so removes both.

**Tests.** That script, and the row for a silent agent in `kubernetes/internal/controller/nodes_test.go`.

**Cost.** If every node is tainted, a controller can land on one whose agent never returns. It then waits there until its pod is deleted.

**Not changed.** The controller does not tolerate `perch.example/cordoned`, or a drain could get it back. If every node is cordoned through Perch and no controller runs, remove that taint from one node by hand.
