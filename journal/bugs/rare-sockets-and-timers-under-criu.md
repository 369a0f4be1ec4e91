# Two rare tasks that a move disturbs or aborts

**Found by** two independent tests of the fixes of sockets and timers. Both are open, no fix has been tried, and each has the script of its name.

| Bug | Cause | Left to try |
|---|---|---|
| `move-times-out-a-write-to-a-slow-reader` | Probably CRIU refills a Unix stream with a few large buffers, so a small read frees no room. | Refill it in the source's pieces. |
| `go-program-under-its-profiler-never-moves` | Not established. A C container whose timer signals its first thread aborts too, so it may be that thread's id in a PID namespace. | |
