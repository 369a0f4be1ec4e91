# A revocation missed an agent without root

**Found by** an independent test of the operator's tools.

**How it showed.** A machine ran root's agent, and a gateway or Go program as another user. Revoking the first left the second active, and gave it the new key.

**Cause.** Root knows a machine by its firmware's UUID. Others may not read that, and fell back on `/etc/machine-id` without saying so. The store took two identities for two machines. No test machine had such a UUID.

**Fix.** An agent that is denied the UUID marks its identity, and the store compares only identities of one sort. Otherwise it acts as for an unknown machine: it revokes both hosts if both answer or both are silent, and asks the operator if one is off and both share `host.pem`.

**Dropped on paper.** Using only `/etc/machine-id` would make one machine of all copies of a disk. Sending no identity would keep a crashed program from returning on a new port.

**Cost.** One byte in the registration, and five in the store. An agent gets the mark when it next registers with an upgraded leader.

**Tests.** `TestARevocationTakesNoAgentWithoutRootForAnotherMachine`, `revocation-misses-an-agent-without-root` and `revocation-misses-a-gateway-without-root`.
