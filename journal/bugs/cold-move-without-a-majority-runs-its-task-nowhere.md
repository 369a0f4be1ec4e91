# Without a majority, a cold move runs its task nowhere (open)

**Found by** an independent test of the operator's tools. Release 0.7 does not have it.

**How it showed.** Two replicas of three died while a cold move stopped a container, and the source's agent restarted. The task stayed stopped on both hosts until the majority was back, against guarantee 5.

**Cause.** Since [the fix for a given-up source](given-up-source-of-a-cold-move-starts-its-copy.md), such a task waits for the store's word that its host is still listed.

**A cure that was undone,** in b1217507. After 2 s without that word, the agent asks the routers too. One that serves and lists the host repeats the question's nonce, and one that knows better fences it. The task starts once every router has answered one round.
For a second copy to start, the store must then have given the host up while it reached no router. The guarantees allow that of a host which was wrongly stated to be off.

| Not chosen | Why |
|---|---|
| The word of a replica that has no leader, or of one router | A rack that is cut off with its own replica or router is just when a host is stated to be off. |
| A timeout | The same, with no witness at all. |

**Why it was undone.** An independent test got two copies on one storage by it (`cut-off-routers-start-a-given-up-copy`). One cut had the source and every router on its small side, and the host was truly off when it was stated to be. Routers go on serving without a leader, and `host off` needs none of them.
Two copies are worse than none, so the task waits for a leader again.

**Left to try.** Let `host off` of an open cold move's source commit only once a router knows. A silent router would still make the task wait: the host then hears the same as if that router and a majority had started the task elsewhere.

**Test.** `cold-move-without-a-majority-runs-its-task-nowhere` is expected to fail.
