# A replaced node at a new address never got ready

**Found by** an independent test of Kubernetes, with `replaced-node-with-a-new-address-never-gets-ready`.

**How it showed.** A machine ended, its Node was deleted, and a new machine took the name at once, at another IP address. Its agent was refused for good, so the node never had a network.

**Cause.** The store keeps a name for [the machine that has tasks under it](another-machine-takes-a-live-name.md). The controller gave a host up only while no Node had its name, and knew Nodes by name alone.

**Fix** (`controller/replaced.go`). The roster keeps a checksum of the UID of the last Node that had the host's IP address. The controller switches a host off if all of these hold:

- The Node of that name has another UID, and lacks the host's address.
- The host's agent is silent.
- kubelet reports no running container in any pod of that node. This spares a machine that has only registered again under a new address.
- Each of the host's tasks was a pod's, as for a deleted node.

The new kubelet can clear a pod's address before the store misses the old agent. So a pod that gives up its address now counts as deleted, and its task is remembered.

**Not chosen.** To note the UID whenever the host seems sound would miss the case, since the new Node is there before the store misses the old agent. To compare only addresses would end the pods of a silent host whose agent listens on another network.

**Cost.** 13 bytes of the roster for each node. A host whose agent listens at none of its Node's addresses still needs `perch host off`.

**Tests.** That script, and `TestASilentHostGivesWayOnlyToANewNodeAtAnotherAddress`.
