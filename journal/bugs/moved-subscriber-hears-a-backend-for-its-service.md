# A moved subscriber heard a backend in the place of its Service

**Found by** an independent test of the connectors, with `moved-subscriber-hears-a-backend-for-its-service`. No release had it.

**How it showed.** A pod's unconnected UDP sockets wrote once to a Service, whose backend then kept sending to them. The pod moved and the Service grew, and 9 of 12 sockets saw the backend's own address.

**Cause.** After a move a socket is known only by its mark, which named the Service. [An earlier fix](services-members-get-one-anothers-answers.md) guessed the backend from the socket's port and the Service's present backends.

**Fix** (`services/programs.go`). An unconnected socket's mark is now a hash of the Service's address and the backend that it sent to, so nothing is guessed. Every node lists those marks for all of a Service's backends, also for those that it would not offer.

**Cost.** One more entry for each backend of a UDP port. A node of 0.7 does not know these marks, so a socket that comes there from 0.8 sees its backend's address until it sends again. A socket that comes from 0.7 is still guessed at until then.

**Tests.** That script, and `TestAUDPSocketTakesOnlyItsOwnBackendForTheService`.
