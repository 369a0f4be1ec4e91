# A program under `perch run` could open the cluster's keys

**Found by** an independent review of the promises, which say that tasks are not trusted.

**How it showed.** With default settings a program opened `keys.yaml`, `host.pem` and `scheduler.pem`.

**Cause.** It was root with every capability, in the machine's own files.

**Fix, in part.** Its supervisor covers the keys' directories in the task's mount namespace, and starts it with a bounding set that lacks `CAP_SYS_ADMIN`, `CAP_SYS_PTRACE`, `CAP_DAC_READ_SEARCH`, `CAP_MKNOD` and the like.
So it can neither undo the cover nor go round it by `/proc/PID/root` of a root process. CRIU restores the capabilities, and the target's supervisor makes the cover. `--privileged` gives what it had before.

**Tests.** `TestAProgramHasTheKeysOnlyIfItIsPrivileged` and `TestCRIUKeepsAProgramConfinedOrPrivileged`.

**Cost.** A program that reads the cluster's directory, mounts, or runs CRIU itself needs `--privileged`. Each supervisor has one more thread.

**Left.** A program that may write root's files and change its own links can always get out, by a file that the machine later runs or by a link's other end. Existing programs rely on both.
`docs/reference/security.md` lists the ways, which come from reading and were not tried. Closing them means another user by default, which breaks most programs, or a user namespace that owns the network namespace and a root of the task's own, which is a container.

**A test that failed by chance.** `TestAProgramHasTheKeysOnlyIfItIsPrivileged` first looked for the keys under `/proc/PID/root` of every process on the
machine. It failed whenever an unrelated one was open to the task, such as a node of the audit, which runs in a user namespace. The first guess, that only
other clusters' tasks were open, was too narrow. That way in was real. The test looks only into processes that it starts.

**The second fix closes it.** Capabilities cannot: a program that may call `setuid` can look into any user's process, and keep what it opened there. A program that cannot move now starts in a Landlock domain, from which no outside
process can be traced or looked into. The domain handles only the right to rename between directories, and grants that everywhere. A movable program already had a PID namespace, and now every mount of procfs shows that one. (They were at first covered with an empty directory, and an independent test found that a program in a chroot then had no `/proc`: `criu-mover-empties-a-chroots-proc`. The procfs
that replaced it then lacked the jail's options and masks: `criu-mover-makes-a-jails-proc-writable`, `TestAJailsProcStaysRestricted`.)
The keys' images in bind mounts are covered too. The test gained a process without capabilities and one in a user namespace, and `TestOtherMountsDoNotShowTheKeys` is new. Both failed before.

A PID namespace for every program would need no Landlock, but would change the ids in pid files, which move programs read. The costs are that a program cannot mount in a user namespace of its own unless it is `--privileged`,
and that kernels before 5.19, or without Landlock, keep the hole and print a warning.
No default can close it and keep the third release's promise that a program stays root: to the kernel, a copy of the keys that only root may read is the same as a program's own data that only root may read.
