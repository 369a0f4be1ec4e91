# A container that was attached while its agent started stayed cut off

**Found by** an independent test of the CNI plugin.

**How it showed.** An ADD with an address fell between the agent's look at the records and the opening of its socket. ADD and CHECK succeeded, and no packet passed.

**Cause.** The agent heard of an attachment only by a call, or at its start. Later changes had narrowed the gap until 54 restarts under load missed it, but nothing had closed it.

**Fix.** Once a second, an agent with tasks that have no device looks for records that it has not seen.

**Test.** `TestAgentFindsANamespaceThatItWasNotToldOf`, which failed without the fix.

**Cost.** One listing of a directory each second, on a host with such tasks.
