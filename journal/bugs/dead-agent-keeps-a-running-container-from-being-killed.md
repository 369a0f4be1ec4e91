# A dead agent kept a running container from being killed

**Found by** an independent test of the runtimes, with `dead-agent-keeps-a-running-container-from-being-killed`. No release had it.

**How it showed.** The source's agent died between the copy and the freeze. The container ran on, but `podman rm --force` waited for 30 s and failed, for as long as the agent was away.

**Cause.** The gate closes at the end of the copy, and only a timer in the agent opened it if no freeze followed.

**Fix.** That gate's file now has the time at which it lapses, 5 s later. The freeze empties the file, which makes the gate firm. If the time had passed by then, it checks again what commands have done.

That left a gap. A firm gate stayed closed even if the agent died before it had stopped the processes, and the script still failed in 1 of 9 runs.

**Second fix.** A move cannot commit until the source's agent has ended the state's stream, which it does after the checkpoint. So during the checkpoint the gate's file names the agent's process, and the gate becomes firm only afterwards.
If that process has died, and the container is neither frozen nor stopped, the gate is open. For a frozen container it stays closed, or a failed health check could kill what the next agent would resume.

**Cost.** Two writes and a lock for each container, in the freeze, all in `/run`. They were not timed.

**What remains.** A pod's gate is firm from the end of the copy. That is on purpose: its probes fail while the agent is away, and kubelet would kill it.

**Tests.** That script, `TestAGateLapsesUnlessItIsMadeFirm`, `TestADeadHoldersGateStaysClosedUnlessTheContainerRuns` and `TestAnAgentThatDiesAsTheFreezeBeginsKeepsNoCommandFromItsContainer`.
