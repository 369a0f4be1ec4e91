# A rare task whose move aborts

**Found by** two independent tests of the fixes of sockets and timers. It is open, no fix has been tried, and it has the script of its name.

| Bug | Cause | Left to try |
|---|---|---|
| `go-program-under-its-profiler-never-moves` | Not established. A C container whose timer signals its first thread aborts too, so it may be that thread's id in a PID namespace. | |
