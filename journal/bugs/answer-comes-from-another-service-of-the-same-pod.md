# A UDP answer came from another Service of the same pod

**Found by** an independent test of Kubernetes, with `answer-comes-from-another-service-of-the-same-pod`.

**How it showed.** One socket asked two Services that led to the same pod and port. Both answers seemed to come from the second.

**Cause.** Both datagrams were sent straight to the backend, and the node remembers one Service for each socket and backend.

**No table could mend that.** The two requests leave with the same addresses and ports, so the server's answers have equal headers too, and it may send them in any order or number. One of the flows must get another source address or port, which takes NAT.

**Fix** (`services/programs.go`). If a socket already knows the chosen backend as another Service, which still has that backend, the datagram is left to kube-proxy. It then leaves by `eth1`, with the node's address.
To leave one of any two such Services to kube-proxy was rejected: it would change the path of every client, and not only that of the few that ask both.

**Cost.** One more look-up in a map for each datagram that names a Service. The server sees the second flow come from the node, and an answer of that flow which meets a move is lost.

**Still open.** The datagram is still translated where kube-proxy could not carry it: in a cluster with tenants, from a socket that is bound to the pod's address, and for a Service's external address.
By the argument above, those cases need a NAT of Perch's own, whose state would have to move with the pod. Refusing the datagram instead would break a socket that asks the two in turn, which gets right answers today.
`answer-comes-from-another-service-among-tenants` shows the first.

**Tests.** The first script, and `TestASocketsSecondFrontendForOneBackendIsLeftToKubeProxy`.
