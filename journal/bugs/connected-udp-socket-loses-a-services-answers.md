# A connected UDP socket lost a Service's answers

**Found by** a second independent test of the connectors.

**How it showed.** Of 20 sockets that connected to a Service of two pods and then named it again in `sendto`, 9 got an answer. The script is `connected-udp-socket-loses-a-services-answers`.

**Cause.** `connect` picks a backend at random, and `sendto` by the socket's port. The kernel drops what does not come from a connected socket's peer.

**Fix.** The hook for `sendto` keeps a socket's peer if that is a backend of the named Service.

**Cost.** One more look-up in a map for each datagram that names a Service.

**Tests.** `TestAUDPSocketTakesOnlyItsOwnBackendForTheService`, and the script.
