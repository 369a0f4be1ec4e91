# A restart of perch-services leaves a UDP socket with a dead backend

**Found by** an independent test of the fixes to the Kubernetes connector (`restarted-services-forgets-a-udp-sockets-dead-backend`). It is in 0.5 too.

**How it showed.** A Service loses its last backend, `perch-services` restarts, and a new backend comes. Connected sockets go on sending to the old one.

**Cause.** A backend that left was deleted from the kernel's map at once. Its departure waited for a new backend only in memory, so the next process never heard of it.

**Fix.** The map keeps the entry until the searches for its sockets have ended, and each process copies such entries from the last.

**Tests.** That script, and `TestADepartureOutlastsRestartsUntilItsSocketsHaveBeenLookedFor`.

**Cost.** An entry of the kernel's map for each such backend.
