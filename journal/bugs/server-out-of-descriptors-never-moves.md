# A server that was out of descriptors never moved live

**Found by** an independent test of live moves.

**How it showed.** Within 2 of its soft limit of descriptors, a server's moves aborted with "was stopped by 21 unexpectedly" or "Can't dump page with parasite", while the dry run exited 0. With 4 free it moved.

**Cause.** The code that CRIU injects opens descriptors in the process. So does the target, when it replaces an eventfd or a socket.

**Fix.** The limit is raised only while the process is stopped, so the program never runs under the raised one.

- The brake notes the old limit before it raises it, as it does all that a dump changes. So an abort puts it back, even after the mover's death.
- The image gets the process's own limit. A target of 0.6 therefore needs to know nothing.
- The target raises each process's limit by 256 while it completes the copy, and lowers it last.
- A process within 4 of its hard limit needs `CAP_SYS_RESOURCE`. Without that, the dry run refuses it.

| Option | Verdict |
|---|---|
| Refuse every process near its soft limit | A server is there when it is busiest, and would keep its rack on. |
| Leave the raised limit in the image, and have the target lower it | It would spare the target two calls, but a target of 0.6 would keep the wrong limit. |

**What is left.** A process with no free descriptor at all cannot open a userfaultfd, so its memory is copied in the freeze. To raise the limit for that would let the running program see it.

**Tests.** The rows `at_soft_limit`, with none free, and `at_hard_limit` in `tests/memory/settings_amd64_test.go`, and the script of this name. **Cost.** One `prlimit` for each process at the source, and up to four at the target.
