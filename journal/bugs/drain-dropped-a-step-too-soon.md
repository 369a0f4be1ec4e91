# A drain dropped the step of a task that had not left

**Found by** an independent check of clients' records, after the release.

**How it showed.** A planned task moved within the drained rack, or was revived there from its checkpoint. The drain then ignored its target and its group's limit.

**Cause.** Any commit or loss ended the step.

**Fix.** The step stays while the task or its checkpoint is on one of the drain's hosts.

**Tests.** `TestATaskKeepsItsStepWhileItIsOnTheDrainsHosts`, `drain-forgets-a-plan-after-a-move-in-its-rack` and `drain-forgets-a-revived-tasks-plan`.

**Cost.** It begins with cluster version 0.6.
