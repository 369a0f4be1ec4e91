# A killed ADD, two DELs or a reboot left tasks behind, and ADD took any address

**Found by** an independent test of the CNI plugin.

**How it showed.** Of 40 killed ADDs, 24 left a task that DEL and GC could not find. Two DELs at once could fail, and a reboot left its containers' tasks lost for good. A container could also take an address that nobody had been given, and later answer for the task that got it.

**Cause.** Only a record under `/run`, written last, tied a task to its container. ADD did not ask whether an address existed.

**Fix.** ADD writes an intent first ([movers](../movers.md#a-killed-add)), the store keeps each task's owner, a DEL that is overtaken looks again, and a given address is checked. The tester's four scripts pass.

**Tests.** `TestNoTaskOutlivesItsAddOrItsDels`, `TestCNIDeletesTheTasksThatWereLostWithItsMachine` and `TestCNI`.

**Cost.** A DEL with no record may need the store.
