# A rare task whose move aborts

**Found by** two independent tests of the fixes of sockets and timers. It has the script of its name.

| Bug | Cause | Left to try |
|---|---|---|
| `go-program-under-its-profiler-never-moves` | The first thread's id in a PID namespace. | Nothing: it [has been fixed](criu-loses-the-first-threads-timer.md). |
