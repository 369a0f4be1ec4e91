# Kubernetes beyond kubectl

**Problem.** Other projects' bug reports were tried on Perch. The controller did not follow nodes, only kubectl had been an evictor, and several fields of Services were ignored in silence. Each has a script.

## Nodes

| Question | Chosen | Not chosen |
|---|---|---|
| How is a node without an agent kept empty? | Its CNI networks are installed once the agent is ready. Later silence gets a taint. | CNI's STATUS, which fails for a cordoned host, and would make a node unready in mid-drain. A taint alone, which comes a second after the first pods. |
| Which hosts may be retired? | Those in a roster of hosts that were seen as nodes | Every host without a node: a store has gateways and other hosts too. A finalizer, which would keep nodes from being deleted while no controller runs. |
| When? | Once the agent is silent, its pods are gone and it keeps no checkpoint | At the node's deletion. The machine may only be cut off. |

## A twin's affinity

Karpenter's provisioner refuses a pod with `matchFields` in any term, preferred ones too. Twins now name nodes by a label of Perch's, with `NotIn`.
The cluster autoscaler imagines a new node as a copy of a ready and schedulable one. So only the nodes that a pod leaves, or that have failed it, get the label.
Anti-affinity to the old pod was not built, since it needs a new label on the user's pod. Both autoscalers were read in part, and not run.

## Services

- **`externalTrafficPolicy: Local`** exists to keep the client's address, and a node may send a pod only its own. Refusing such Services would refuse most ingress controllers' charts. So they are masqueraded, and applying one warns.
- **`hostPort`** is `portmap` on `eth1`. On `eth0` it would serve only IPv6, which nodes need not have. On `eth1` it serves only IPv4, since the answer to an IPv6 client would leave by `eth0`.
- **A mesh's proxy** needs the ClusterIP on the wire, which the translation removes. Nothing in a socket's connect tells whether its pod has such a proxy, so a Service can only opt out. It is listed as open.
- **A server on 0.0.0.0 that calls itself** stays refused. Its call never leaves the pod, and the program that translates it does not know the pod's address.

## Claims

A claim is mounted under each pod's own UID, and a bind mount's proof wants one path on both hosts. So there is a fifth kind of tree, which is found by its key, judged as a bind mount is, and never copied.
Reading that code showed that [cached writes were never written back](bugs/cached-writes-miss-a-shared-server.md).
