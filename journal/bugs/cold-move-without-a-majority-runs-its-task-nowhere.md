# Without a majority, a cold move ran its task nowhere (open while a router is away too)

**Found by** an independent test of the operator's tools. Release 0.7 does not have it.

**How it showed.** Two replicas of three died while a cold move stopped a container, and the source's agent restarted. The task stayed stopped on both hosts until the majority was back, against guarantee 5.

**Cause.** Since [the fix for a given-up source](given-up-source-of-a-cold-move-starts-its-copy.md), such a task waits for the store's word that its host is still listed.

**Fix.** After 2 s without that word, the agent asks the routers too. One that serves and lists the host repeats the question's nonce, and one that knows better fences it. The task starts once every router has answered one round.
For a second copy to start, the store must then have given the host up while it reached no router. The guarantees allow that of a host which was wrongly stated to be off.

| Not chosen | Why |
|---|---|
| The word of a replica that has no leader, or of one router | A rack that is cut off with its own replica or router is just when a host is stated to be off. |
| A timeout | The same, with no witness at all. |

**Cost.** Without a leader the task starts 2 s later than in 0.7.

**Tests.** `cold-move-without-a-majority-runs-its-task-nowhere`, `TestWithoutALeaderAStoppedTaskStartsOnTheWordOfEveryRouter` and `TestARouterVouchesOnlyForAHostThatItLists`.

**What is left.** If a router is silent as well, the task waits for that one or for a leader. The host hears the same as if that router and a majority were only cut off, and had started the task elsewhere.
Two copies on one storage are worse than none. `TestWithoutAMajorityAStoppedTaskStartsBesideADeadRouter` is expected to fail.
