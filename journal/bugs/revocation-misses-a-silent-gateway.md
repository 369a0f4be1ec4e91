# A revocation missed a gateway that was silent or off (open if the named host is retired)

**Found by** varying the test of [the fix for a stopped agent](revocation-misses-a-gateway-beside-a-stopped-agent.md).

**How it showed.** Another user's gateway was silent, or had been shut down. Revoking root's host on that machine left the gateway's own certificate valid.

**Cause.** Nothing links the two but their address, which may have been another machine's, so the store spared the gateway.

**Fix.** That other machine is either a successor, which must be spared, or one that has lost the address and has not been seen since. The order of registration tells these apart.
From cluster version 0.8, a host at that address which is off or silent goes with the revoked one, if it registered earlier or the revoked one still answers. If it registered later, the leader refuses and names it.
Revoking that one then takes both, so neither revocation waits for the other. A host is spared if it is retired, has an identity that shows another machine, or has a certificate that is in use at another address.

**Dropped on paper.** A refusal in every case makes each revocation wait for the other. An identity that every user can read would reach only the hosts that register again.

**Cost.** An earlier machine's host at that address, if it is not retired and its identity cannot be compared, needs a new token. So does a machine that has just joined under such a host's name, and has yet to start it.

**Tests.** `revocation-misses-a-silent-gateway`, `revocation-misses-a-gateway-that-was-shut-down`, `TestARevocationEndsBothCertificatesOfAMachineInEveryState` and `TestARevocationSparesADormantHostThatIsKnownToBeAnotherMachines`.
The refusal beside a stopped agent once looked the host up only by its own name, and not its token's (`revocation-by-a-tokens-name-misses-a-gateway`).

**What is left.** Revoking a retired host spares a gateway that registered after it. The store has the same records as for a reinstalled successor, and retiring the old host is how an operator says that it is one.
`TestRevokingARetiredHostEndsItsGatewaysCertificate` is expected to fail.

**That fix could stop a sound machine,** as an independent test found. A gateway without root has no identity to compare. If it was off, and a spare had once had its address, the spare's revocation took it along, and with it the running agent that shared its certificate.
A certificate is now spared if any host that has it runs, was last elsewhere, or is known to be on another machine (`revoking-a-spare-stops-the-machine-that-has-its-address-back`, `revocation-shuts-out-a-sound-machine-by-its-gateway`).

The next test found that this spared too much: a host that is off counts as elsewhere only if it registered after the dormant one (`revocation-misses-a-gateway-that-once-had-another-address`).
