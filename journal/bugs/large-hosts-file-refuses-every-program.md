# An `/etc/hosts` of over 1 MiB at the target refused every program

**Found by** an independent test of [the fix for host names](move-changes-a-programs-host-name.md). No release had it.

**How it showed.** With 40,000 lines in that file, live and cold moves failed with "no space left on device".

**Cause.** The program's copy went into the resolver's tmpfs, which had `size=1m`.

**Fix.** That tmpfs has the kernel's default size.

**Cost.** Each program with such a copy takes the file's size in memory.

**Test.** `large-hosts-file-refuses-every-program`.
