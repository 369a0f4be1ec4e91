# Four rare tasks that a move disturbs or aborts

**Found by** two independent tests of the fixes of sockets and timers. All are open, no fix has been tried, and each has the script of its name.

| Bug | Cause | Left to try |
|---|---|---|
| `move-times-out-a-write-to-a-slow-reader` | Probably CRIU refills a Unix stream with a few large buffers, so a small read frees no room. | Refill it in the source's pieces. |
| `criu-lets-writes-to-a-closed-loopback-peer-succeed` | The lone end is restored with a closed window and a timeout of 3 s, so nothing is sent that could draw the reset. [It used to be reset at once](move-resets-a-closed-loopback-connection-and-pins-its-task.md), which was worse. | Restore its window. |
| `locked-filter-keeps-a-shared-udp-port-from-moving` | `SO_LOCK_FILTER` is set before [the program that keeps flows with their sockets](move-sends-udp-flows-to-other-workers.md) is attached. That fix brought it. | Lock afterwards. |
| `go-program-under-its-profiler-never-moves` | Not established. A C container whose timer signals its first thread aborts too, so it may be that thread's id in a PID namespace. | |
