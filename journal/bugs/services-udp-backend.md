# A UDP socket changed its Service's backend in a move, and kept one that had gone

**Found by** an independent test of the Kubernetes connector, in the release.

**How it showed.** After a move, several of a pod's twelve unconnected sockets were answered by another backend (`move-sends-a-udp-session-to-another-backend`).
After a rollout, a connected socket got no answer at all (`udp-socket-keeps-a-services-dead-backend`).

**Cause.** The backend was the socket's cookie modulo the count, and a restore changes the cookie. A connected socket's datagrams pass no hook.

**Fix.** The local port picks a slot, and slots are given to backends by rendezvous hashing. When a backend leaves, `perch-services` finds the sockets that have it as their peer and the Service's mark, and connects them anew.

Destroying those sockets was rejected on paper: the program would get an error that kube-proxy never gives it, and would have to connect again itself.

**Tests.** Those scripts, and `TestAUDPSocketKeepsItsBackendUntilThatLeaves`.

**Cost.** `perch-services` needs `hostPID`, `SYS_PTRACE` and `DAC_READ_SEARCH`. A UDP port with several backends takes 251 entries, or 4,093 with over 16.
Clients with one fixed port share a backend. A backend that leaves while `perch-services` is down is not noticed.
