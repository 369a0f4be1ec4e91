# ADD took the address of a task that is no namespace

**Found by** an independent test of the clients and connectors. The release has it too.

**How it showed.** ADD and CHECK succeeded with an `echo` task's address, and nothing ever flowed.

**Cause.** `Claim` did not look at the task's kind.

**Fix.** It refuses a task whose kind is known and is no namespace's. That covers `perch run --address` too.

**Test.** `TestAddRefusesATaskThatTakesNoNamespace`.

**Cost.** None.
