# A revocation misses a silent gateway (open)

**Found by** varying the test of [the fix for a stopped agent](revocation-misses-a-gateway-beside-a-stopped-agent.md).

**How it shows.** Another user's gateway is silent while root's agent answers. Revoking root's host leaves the gateway's own certificate valid. Revoking a retired host spares it too.

**Cause.** Nothing links the two but their address, which may have been another machine's.

**Dropped on paper.** With a refusal here too, each revocation would wait for the other. It needs a request that names both, or an identity that every user can read.

**Test.** `revocation-misses-a-silent-gateway` is expected to fail.

**Two more inputs.** A gateway that was shut down, and so is off, is missed in the same way (`revocation-misses-a-gateway-that-was-shut-down`, expected to fail).
And the refusal beside a stopped agent looked the host up only by its own name, so naming the machine by its token passed it by. That is fixed (`revocation-by-a-tokens-name-misses-a-gateway`).
