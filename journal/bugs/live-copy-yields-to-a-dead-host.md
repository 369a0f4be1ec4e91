# A task's only live copy yielded to a dead host

**Found by** an independent test of the mends to restores. It was never released.

**How it showed.** A restore gave up a dead host and two routers, and the task was restarted on a new host. A second restore of that backup had only the old routers, which mapped the task to the dead host. When the new host turned up, its copy was stopped.

**Cause.** A [stranger's](earlier-rehearsals-host-takes-a-live-task.md) copy yielded to any holder, even one known only from a router's table.

**Fix.** Such a stranger is asked again until the holder answers or is stated off. Letting it win at once would let a rehearsal's spare replace the tasks of a live host that is merely silent.

**Test.** `TestAStrangersCopyDoesNotYieldToADeadHost` failed before. The script holds. It first expected the new host to win at once, and now states the dead host off after the new one has turned up.
One case of `TestARehearsalsCopyReplacesNoLiveOne` now has the silent host answer before it expects the spare's copy to be dropped.

**Cost.** Meanwhile the stranger stays uncounted, under its address. Its tasks run, but the store does not map them there.
