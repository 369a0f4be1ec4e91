# A move drops the file of a closed Unix listener

**Found by** an independent test of the latest fixes. It is older than those, and open. `move-drops-the-file-of-a-closed-listener` shows it.

**How it shows.** A container's server accepts a connection and closes its listener. After a live move, the listener's file is gone. It stays if the connection was closed too.

**Cause,** from a reading of the code. An accepted connection has its listener's name. The restore removes the file at each such name, and only a listener makes it again.

No fix was built. The target could make the file afterwards, as it does [in an unusual tmpfs](unusual-tmpfs-loses-a-pipes-link-and-a-socket.md).
That must wait for all of a pod's containers, since another may bind the path, and an abort must undo it on shared storage.
