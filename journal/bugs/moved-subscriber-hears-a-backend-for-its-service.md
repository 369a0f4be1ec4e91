# A moved subscriber heard a backend in the place of its Service

**Found by** an independent test of the connectors, with `moved-subscriber-hears-a-backend-for-its-service`. No release had it.

**How it showed.** A pod's unconnected UDP sockets wrote once to a Service, whose backend then kept sending to them. The pod moved and the Service grew, and 9 of 12 sockets saw the backend's own address.

**Cause.** After a move a socket is known only by its mark, which named the Service. [An earlier fix](services-members-get-one-anothers-answers.md) guessed the backend from the socket's port and the Service's present backends.

**Fix** (`services/programs.go`). An unconnected socket's mark is now a hash of the Service's address and the backend that it sent to, so nothing is guessed. Every node lists those marks for all of a Service's backends, also for those that it would not offer.

**Cost.** One more entry for each backend of a UDP port. A node of 0.7 does not know these marks, so a socket that comes there from 0.8 sees its backend's address until it sends again. A socket that comes from 0.7 is still guessed at until then.

**Tests.** That script, and `TestAUDPSocketTakesOnlyItsOwnBackendForTheService`.

## What remains

An independent test of this fix showed that cost. In a Kubernetes that rolls from 0.7, a pod was evicted from an upgraded node to one of 0.7, and all 12 of its subscribers then heard their backend's address. Before the fix they did not.
`subscriber-hears-a-backend-on-a-node-of-the-last-release` is expected to fail.

A socket has one mark, and 0.7 translates only that of a frontend. So no mark can both name a backend and suit such a node, and the new one must wait until none is left.
`perch-services` cannot tell that: it watches only its own node and that node's pods, and never learns the cluster's version. Left to try: give it that version, and have `put` use the frontend's mark before 0.8.

The fix stays. Without it a moved subscriber would go wrong in every cluster of 0.8, whenever its Service changed. With it, that takes a move to a node that has yet to be upgraded, or a rollback.
