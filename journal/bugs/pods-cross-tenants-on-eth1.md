# Pods reached other tenants' pods through `eth1`

**Found by** an independent test of the Kubernetes connector, in the release.

**How it showed.** A pod read a key from another tenant's redis, at the address of that pod's `eth1` (`tenants-pods-reach-each-other-on-eth1`).
The manual admitted a second way, a Service that is left to kube-proxy. `kube-proxy-crosses-tenants` read a key that way.

**Cause.** The node forwards between its `ptp` links, and Perch sees none of that. kube-proxy gives a connection the node's address, which may call any pod of its node.

**Fix.** Before it installs the networks, the agent's pod has nftables forward only answers to their subnets.
Once a namespace has a tenant, `perch-services` also drops what pods send to Perch's addresses through the node. It then translates the Services that had needed that, and keeps session affinity in a map by network namespace.

Comparing tenants in nftables was rejected on paper: each node would need the tenant of every pod, and the peerings.

**Tests.** Those scripts, `TestWithTenantsNoPodIsLeftToKubeProxy` and, for affinity, `TestAUDPSocketKeepsItsBackendUntilThatLeaves`.

**Cost.** Nodes need nftables, as kube-proxy's mode already did. With tenants, pods cannot use SCTP to a Service of pods, and a Service that mixes pods with other backends gives them only the pods. After a boot, the second rule comes only with `perch-services`.
