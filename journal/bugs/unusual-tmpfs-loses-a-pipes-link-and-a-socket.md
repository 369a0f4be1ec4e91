# An unusual tmpfs lost a pipe's link and a socket's file

**Found by** a reading of [the fix for small ones](small-tmpfs-loses-a-pipes-link-and-a-socket.md).

**How it showed.** In a tmpfs with shared propagation, a live move made two pipes of one pipe's names, and dropped the file of a closed socket.

**Cause.** Only a plain tmpfs can be given to CRIU as an external mount. It packs any other with tar, and nothing looked at those.

**Fix.** The freeze walks each tmpfs that is left to CRIU. Sockets' files, which ordinary programs leave about, are noted and made again after the restore.
A pipe, socket or device with several names aborts the move. That is rare, and to link them afterwards would not join descriptors that CRIU had opened on two pipes.

**Cost.** That walk, beside CRIU's own, which was not timed. A target of 0.5 ignores the note. The walk covers the writable mounts of the container's first process.

**Tests.** `TestWhatTarWouldLoseIsCarriedOrRefused`, and the scripts `unusual-tmpfs-loses-a-pipes-link-and-a-socket` and `unusual-tmpfs-loses-a-socket`.
