# A dead agent kept a running container from being killed

**Found by** an independent test of the runtimes, with `dead-agent-keeps-a-running-container-from-being-killed`. No release had it.

**How it showed.** The source's agent died between the copy and the freeze. The container ran on, but `podman rm --force` waited for 30 s and failed, for as long as the agent was away.

**Cause.** The gate closes at the end of the copy, and only a timer in the agent opened it if no freeze followed.

**Fix.** That gate's file now has the time at which it lapses, 5 s later. The freeze empties the file, which makes the gate firm. If the time had passed by then, it checks again what commands have done.

**Cost.** A truncation and a lock for each container, in the freeze.

**What remains.** A firm gate stays closed until the agent returns, even if the agent died before it had stopped the processes. The script still failed in 1 of 9 runs, most likely for that reason, so it is no guard. A pod's gate is firm from the end of the copy.

**Tests.** That script, and `TestAGateLapsesUnlessItIsMadeFirm`.
