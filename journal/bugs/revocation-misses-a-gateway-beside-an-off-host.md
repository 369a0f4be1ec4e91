# A revocation misses a gateway beside a host that is off (open)

**Found by** varying the test of [the fix for a silent host](revocation-misses-a-gateway-beside-a-stopped-agent.md).

**How it shows.** Root's host is stated off, and then revoked. Another user's gateway on that machine, with a certificate of its own, gets the new key.
By reading, a gateway that is silent while root's agent answers is missed too.

**Cause.** Nothing links the two but their address, which may have gone to another machine.

**Dropped on paper.** A refusal here too would leave no way to say that the gateway is a successor's. That needs a new field in the request, or an identity that every user can read.

**Test.** `revocation-misses-a-gateway-beside-an-off-host` is expected to fail.
