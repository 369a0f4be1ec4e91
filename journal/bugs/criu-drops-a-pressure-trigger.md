# CRIU dropped a trigger for pressure

**Found by** an independent review of the design.

**How it showed.** A container had written a trigger to `/proc/pressure/memory`. After a move, every poll of that file reported pressure (`fallback-drops-a-pressure-trigger`).

**Cause.** The standby knows that a kernel's file which is open for writing may have state, and refused it. That handed the task to CRIU, which opens the file again by its name.

**Fix.** Such a file is an obstacle, before the freeze and in it, if it keeps what is written: the files for pressure, a cgroup's peaks, and those of securityfs, selinuxfs and debugfs.
Others, such as `oom_score_adj` or `cgroup.procs`, write through to state that is not the file's, and CRIU still carries them.

**Test.** `TestAKernelsFileThatKeepsWritesIsRefused`, and the script.

**Cost.** A task with a trigger cannot move live until it closes the file.
