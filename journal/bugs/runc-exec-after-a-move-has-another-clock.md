# An exec in a moved container of runc alone had the target's clock

**Found by** an independent test of the runtimes.

**How it showed.** Under runc 1.1, `perch-runc exec` read the target's uptime, and not the container's.

**Cause.** The wrapper took a container's clocks only if its own record said that it had arrived. A container with no engine is restored by runc itself, and has no record.

**Fix.** The wrapper goes by runc's state, for every exec. Plain `runc exec` of version 1.1 joins no time namespace, which Perch cannot change.

**Tests.** The scripts `runc-exec-after-a-move-has-another-clock` and `exec-in-a-moved-container-has-another-clock`.

**Cost.** Each exec reads four more small files. It was not timed.
