# A CNI 0.3 DEL succeeded without the cluster's directory

**Found by** an independent test of the clients and connectors, as a suspicion.

**How it showed.** A DEL that could not read the cluster's directory exited 0 and left the container's task, so its runtime would never try again.

**Cause.** DEL forgives an unusable configuration if no ADD has succeeded, and took a missing `prevResult` for proof. Before version 0.4.0, no DEL has one.

**Fix.** It also looks for the container's record, in `namespaceDir` or in every cluster's default directory, and fails if there is one.

**Test.** `TestCNIFollowsTheSpecification` failed before. The search of the default directories has no test.

**Cost.** None with a usable configuration.

**Left,** by argument. After a reboot there is no record, so such a DEL still succeeds and leaves a lost task.
That was [mended later](cni-del-succeeds-and-leaves-its-task.md).
