# A revocation misses a silent gateway (open)

**Found by** varying the test of [the fix for a stopped agent](revocation-misses-a-gateway-beside-a-stopped-agent.md).

**How it shows.** Another user's gateway is silent while root's agent answers. Revoking root's host leaves the gateway's own certificate valid. Revoking a retired host spares it too.

**Cause.** Nothing links the two but their address, which may have been another machine's.

**Dropped on paper.** With a refusal here too, each revocation would wait for the other. It needs a request that names both, or an identity that every user can read.

**Test.** `revocation-misses-a-silent-gateway` is expected to fail.
