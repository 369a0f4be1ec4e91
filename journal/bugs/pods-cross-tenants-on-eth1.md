# Pods reached other tenants' pods through `eth1`

**Found by** an independent test of the Kubernetes connector, in the release.

**How it showed.** A pod read a key from another tenant's redis, at the address of that pod's `eth1` (`tenants-pods-reach-each-other-on-eth1`).

**Cause.** The node forwards between its `ptp` links, and Perch sees none of that.

**Fix.** Before it installs the networks, the agent's pod has nftables forward only answers to their subnets.

**Tests.** That script.

**Cost.** Nodes need nftables, as kube-proxy's mode already did.
