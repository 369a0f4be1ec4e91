# A restart of perch-services leaves a UDP socket with a dead backend

**Found by** an independent test of the fixes to the Kubernetes connector (`restarted-services-forgets-a-udp-sockets-dead-backend`). It is open, and in 0.5 too.

**How it shows.** A Service loses its last backend, `perch-services` restarts, and a new backend comes. Connected sockets go on sending to the old one.

**Cause.** A backend that leaves is deleted from the kernel's map at once. Its departure waits for a new backend only in memory, so the next process never hears of it.

**Not tried.** The map could keep the entry until the searches for its sockets have ended.
