# A revocation missed a gateway beside a stopped agent

**Found by** an independent test of [the fix for agents without root](revocation-misses-an-agent-without-root.md).

**How it showed.** Root's agent was stopped, and its host revoked. Another user's gateway on that machine stayed active, and got the new key.

**Cause.** The two identities cannot be compared, and the store guessed that the one which answered was a successor's.

**Fix.** The leader refuses, and names the other host and both ways on. It does not if a comparable identity shows that the address has gone to another machine. The log is unchanged.

**Cost.** One more command in that case.

**Tests.** `TestARevocationAsksAboutAnAgentBesideASilentHost` and `revocation-misses-a-gateway-beside-a-stopped-agent`. [A host that is off](revocation-misses-a-gateway-beside-an-off-host.md) still has the fault.
