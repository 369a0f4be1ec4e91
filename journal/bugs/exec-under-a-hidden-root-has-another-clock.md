# An exec has the machine's clocks where a script hides runc's root

**Found by** an independent test of the runtimes, by reading.

**How it showed.** `runc` was a script that adds `--root` to runc 1.1. After a move, `podman exec` read an uptime 86,400 s ahead of the container's, as it did in 0.5.

**Cause.** To run an exec on the container's clocks, the wrapper gives runc an edited copy of its state. It looks for that below the root that the call names, and takes its absence for a container that has ended.

**Fix.** If the state is not there, runc is asked about an id too long for a file's name. Its complaint names its root.

**What failed.** A refusal was built and dropped: it failed the exec, so every health check of a moved container would fail.

**Tests.** `exec-under-a-hidden-root-has-another-clock`.

**Cost.** Up to two more calls of runc for each exec under such a script.
