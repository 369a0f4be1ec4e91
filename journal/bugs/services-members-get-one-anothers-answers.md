# A Service's members got one another's answers

**Found by** a second independent test of the connectors.

**How it showed.** A pod's UDP socket wrote once to its own Service, as to a seed. From then on every member's datagram seemed to come from the ClusterIP, so the answers went to the wrong pod. The script is `services-members-get-one-anothers-answers`.

**Cause.** A socket that has moved is known only by its mark, which names a Service. The hook for receiving took any backend of that Service for the one that the socket had written to.

**Fix.** For an unconnected socket, the mark now stands only for the backend that its port picks, which is where an answer to the ClusterIP would go. Backends that it has written to on this node are still known by the socket's cookie.

**What is left.** With session affinity the port does not pick the backend, so the mark still stands for all. Such a Service is translated only in a cluster with tenants.

**Cost.** Three more look-ups for a datagram that is translated by its mark. If a socket moves and its backend changes while an answer is on its way, that answer showed the backend's own address, until [the mark came to name the backend](moved-subscriber-hears-a-backend-for-its-service.md).

**Tests.** `TestAUDPSocketTakesOnlyItsOwnBackendForTheService`, and the script.
