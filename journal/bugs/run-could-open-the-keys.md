# A program under `perch run` could open the cluster's keys

**Found by** an independent review of the promises, which say that tasks are not trusted.

**How it showed.** With default settings a program opened `keys.yaml`, `host.pem` and `scheduler.pem`.

**Cause.** It was root with every capability, in the machine's own files.

**Fix, in part.** Its supervisor covers the keys' directories in the task's mount namespace, and starts it with a bounding set that lacks `CAP_SYS_ADMIN`, `CAP_SYS_PTRACE`, `CAP_DAC_READ_SEARCH`, `CAP_MKNOD` and the like.
So it can neither undo the cover nor go round it by `/proc/PID/root` of a root process. CRIU restores the capabilities, and the target's supervisor makes the cover. `--privileged` gives what it had before.

**Tests.** `TestAProgramHasTheKeysOnlyIfItIsPrivileged` and `TestCRIUKeepsAProgramConfinedOrPrivileged`.

**Cost.** A program that reads the cluster's directory, mounts, or runs CRIU itself needs `--privileged`. Each supervisor has one more thread.

**Left.** A program that may write root's files and change its own links can always get out, by a file that the machine later runs or by a link's other end. Existing programs rely on both.
`docs/security.md` lists the ways, which come from reading and were not tried. Closing them means another user by default, which breaks most programs, or a user namespace that owns the network namespace and a root of the task's own, which is a container.

**Not chosen.** Landlock would also keep it out of other users' processes, but it forbids mounts in a program's own user namespaces, and CRIU has no support for it that we know of.

**A test that failed by chance.** `TestAProgramHasTheKeysOnlyIfItIsPrivileged` first looked for the keys under `/proc/PID/root` of every process on the
machine. It failed whenever an unrelated one was open to the task, such as a node of the audit, which runs in a user namespace. The first guess, that only
other clusters' tasks were open, was too narrow. That way in is real, belongs to what stays open, and is now in security.md. The test looks only into the processes
that it starts, so it covers less than it did; it still fails if the task keeps `CAP_SYS_PTRACE`.
