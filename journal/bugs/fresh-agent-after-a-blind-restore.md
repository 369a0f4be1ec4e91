# After a restore with empty routers, a fresh agent refused for good, or left its copies

**Found by** an independent test of the change that has a fresh agent end given-up copies.

**How it showed.** An agent was down during a restore with empty routers and `--give-up-silent`, and its host was then stated off. With another rack or no saved state, it refused every start, and named no command that helps.
With another port, another directory or no `--namespaces`, it started, and `perch task restart` then gave two copies.

**Cause.** Such a task is lost under its old epoch, so that its host can still claim it. `perch host off` does not raise that epoch; only a restart or deletion of the task does.

**Fix.** The refusal names those two commands, after which the agent ends the copy and starts. It now refuses with another port too, since the store has the host's last address.

**Test.** `TestFreshAgentSparesATaskThatTheStoreDoesNotKnow`, and the script with `CHANGE=port`, `rack` or `state`.

**A second fix.** With another directory or no `--namespaces` there is no record, and the device does not say whose the copy is. Ending it at the start could kill a task that another agent on the machine is about to claim, and refusing would keep that machine's other agents from starting.
A later test showed that routers need not be empty: a task that was created after the backup, on a host that `--give-up-silent` gave up, keeps its epoch too (`kept-routers-restore-leaves-two-copies`).
The agent now watches such a copy, and ends it once its task is restarted or deleted. [The related bug](renamed-and-readdressed-agent-leaves-programs.md) has the tests, the cost and what is left. Both scripts hold with `CHANGE=directory` and `namespaces`.
