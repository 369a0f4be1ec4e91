# A move dropped the file of a closed Unix listener

**Found by** an independent test. `move-drops-the-file-of-a-closed-listener` shows it.

**How it showed.** A container's server accepts a connection and closes its listener. After a live move, the listener's file was gone. It stayed if the connection was closed too.

**Cause.** An accepted connection has its listener's name. CRIU's `post_prepare_unix_sk` removes the file at every socket's name, and `bind_unix_sk` binds no connected stream again. A client that has bound a name of its own lost its file likewise.

| Option | Verdict |
|---|---|
| Make the file again afterwards, as [in an unusual tmpfs](unusual-tmpfs-loses-a-pipes-link-and-a-socket.md) | It must wait for all of a pod's containers, since another may bind the path, and an abort must undo it on shared storage. Not built. |
| Take the connections' names out of the images | **Chosen.** CRIU uses them for nothing else, so the file is never touched, and there is nothing to undo. |

The source marks each socket that is a connection. The target edits the images only if some path has no other socket, and no longer claims such a path. A host of 0.6 at either end still drops the file.

**Tests.** That script, and `closed_listener` in `TestStateIsCarried`. **Cost.** Two calls for each Unix socket with a file, in the freeze.
