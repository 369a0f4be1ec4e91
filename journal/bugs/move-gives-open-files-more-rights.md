# A move gave some open files an administrator's rights

**How it was found.** The [comparison of kernel state](../kernel-state.md) showed that every restored file has CRIU's credentials as its opener's (`f_cred`), and a socket pair as its peer's.

**What a program can see.** A process without capabilities that had `/proc/self/pagemap` open read zeros for frames before a move, and real frame numbers after it (`pagemap_without_rights` in `tests/memory`).
Linux asks for the opener's rights only in a few of its own files. The list in `opener.go` is from memory of the callers of `file_ns_capable`, `kallsyms_show_value` and the cgroup files' checks, and only `pagemap` was tried.
Sockets ask for both the opener's and the caller's, and no call shows a peer's capabilities. `linkat` with `AT_EMPTY_PATH` [was already carried](thread-cannot-link-an-unnamed-file-by-its-descriptor.md).
NFS and FUSE also use the opener's user for reads and writes. That was not tried.

**Fix.** Such files are rare, so a process without both `CAP_SYS_ADMIN` and `CAP_SYSLOG` that has one open is refused, in the dry run too. Having the process open each again would carry them, but its rights may have changed since.

**Two other finds needed no fix.** `MAP_NORESERVE` on memory that was copied ahead is in the manual. It changes only the machine's count of committed memory, and Linux ignores it where that count is enforced (`vm.overcommit_memory=2`).
`PR_SET_PTRACER` is in the manual too. Only Yama heeds it, which the test machines do not start, so no test here can show its loss or a fix.
