# The source's cached writes missed a shared server

**Found by** reading, while pods with writable claims were being let move. Nothing in a move wrote the source's cache for remote storage back.

**How it shows.** A task writes through a shared mapping of a file on a network or FUSE file system that both hosts mount. The target reads the server's old contents, and the source's write-back comes only as its copy ends.
`TestWhatTheSourceHasCachedReachesASharesServer` shows the first half with two bindfs mounts. It was not shown with a whole move, nor on NFS, whose client may hide it by writing a file back at each `stat` and `close`.

**Fix.** Each round of files, the freeze's too, calls `syncfs` once for each writable remote mount that the task uses. An error aborts the move.

| Option | Verdict |
|---|---|
| `fsync` of each file that the task holds | Not built. It misses a file that was unmapped while dirty, and its cost grows with the task's descriptors. |
| `syncfs` | Built. It also writes other tasks' data on that mount, which can lengthen the freeze. Not timed. |

**Not known.** Older kernels' FUSE may let `syncfs` return before the daemon has every page. Only Linux 7.3 was tried.
