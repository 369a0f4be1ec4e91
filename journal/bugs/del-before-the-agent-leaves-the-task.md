# A DEL before the agent had started left its task

**Found by** an independent test of the clients and connectors.

**How it showed.** The agent listened on the machine's second address. After a reboot, DEL came first and exited 0. The task stayed lost, and kept its name.

**Cause.** The store lists a host's tasks only to a call from its address. With no agent to ask, DEL called from the one that the route picked.

**Fix.** On a machine with several addresses it then asks from each, all at once.

**Rejected.** Failing until the agent is up would keep a runtime from removing containers on a machine whose agent has gone for good.

**Test.** `TestWithoutAnAgentEveryAddressThatHasTasksIsUsed` covers the choice of addresses. Only the script covers the whole.

**Cost.** Such a DEL or GC takes 3 s more if an address cannot reach the store.

**Left, by argument only.** The task still stays if the agent's address is not up yet, or gets no answer in 3 s while the route's address then does.
That was [mended later](cni-del-succeeds-and-leaves-its-task.md).
