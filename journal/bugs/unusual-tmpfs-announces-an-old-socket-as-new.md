# A carried socket's file seemed new, and lost its ACL

**Found by** an independent test of the latest fixes. Both were gaps in [the fix that carries such files](unusual-tmpfs-loses-a-pipes-link-and-a-socket.md).

**How it showed.** After a live move, a container's inotify watch on a tmpfs with shared propagation reported an old socket's file as created. That file had no ACL.

**Cause.** The file is made after CRIU has restored the watches, and its note had no extended attributes.

**Fix.** The note has them. The inotify watches on its directory, and on the one above, are muted while it is made. The container is stopped, so they miss nothing of its own.
To make the file before the watches was not tried, since that would depend on where CRIU keeps its mounts in mid-restore.

**Cost.** If such a file is missing, the freeze lists the container's descriptors once more. That was not timed. An attribute of over 1 KiB on it aborts the move.

**Tests.** `TestWhatTarWouldLoseIsCarriedOrRefused`, and the scripts `unusual-tmpfs-announces-an-old-socket-as-new` and `unusual-tmpfs-drops-a-sockets-acl`.
