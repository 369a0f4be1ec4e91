# A change to an agent's name, address, mounts or directory lost live tasks

**Found by** independent tests of agents' restarts.

**How it showed.** After a new hostname the agent erased its state before it was refused. One that could not see the namespaces' mounts for 2 s cut its containers off for good, as did the end of a pod's first process.

**Cause.** A failure to look was taken for absence.

**Fix.** The agent looks for a namespace among the processes, keeps a task that it cannot see, writes a lost directory again, and refuses to register afresh while its tasks have processes ([movers](../movers.md#an-open-device-outranks-any-record)). The tester's five scripts pass.

**Tests.** `TestAgentWithOtherSettingsHarmsNothing`, `TestAgentWritesItsDirectoryAgain` and `TestAgentKeepsANamespaceThatItCannotSee`.

**Cost.** Some starts need an operator.
