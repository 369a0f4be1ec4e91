# A revocation missed a gateway beside a stopped agent

**Found by** an independent test of [the fix for agents without root](revocation-misses-an-agent-without-root.md).

**How it showed.** Root's agent was stopped, and its host revoked. Another user's gateway on that machine stayed active, and got the new key.
Once the host was stated off, that happened even if both had one identity.

**Cause.** The two identities cannot be compared, and the store guessed that the one which answered was a successor's. It guessed the same of any host with its own certificate beside one that was off.

**Fix.** The leader refuses, and names the other host. The operator revokes that too, or retires the old host to say that it was replaced. There is no refusal if a comparable identity shows that the address has gone to another machine. The log is unchanged.

**Cost.** One more command in that case, as when the old name of a reinstalled machine is revoked.

**Tests.** `TestARevocationAsksAboutAnAgentBesideASilentHost`, `revocation-misses-a-gateway-beside-a-stopped-agent`, `revocation-misses-a-gateway-beside-an-off-host` and `revocation-misses-a-gateway-beside-a-host-that-is-off`.
[A silent gateway](revocation-misses-a-silent-gateway.md) was mended later.
