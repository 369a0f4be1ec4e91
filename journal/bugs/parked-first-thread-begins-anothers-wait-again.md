# A parked first thread made another's wait begin again

**Found by** an independent test of [the fix for timed waits](move-ends-a-timed-wait.md), commit 9b687222. No release had it.

**How it showed.** A move by CRIU parked the first thread after its `fsync`. Another thread's `epoll_wait` of 3.5 s ended 2.6 s late, with no `EINTR`.

**Cause.** `SIGSTOP` passes over a traced thread, and wakes another. The tracepoint noted a deadline under a waiting `SIGSTOP` only for the first thread. The tracer took the missing note to mean that the call had not yet slept, and repeated it with its whole timeout.

**Fix.** The waiter and its notes were taken out. The wait gets `EINTR` again, so its program can count what is left.

**Test.** The script `parked-first-thread-begins-anothers-wait-again`.
