# A moved program never saw edits of `/etc/hosts`

**Found by** an independent test of [the fix for host names](move-changes-a-programs-host-name.md). No release had it.

**How it showed.** Each machine had only its own name in `/etc/hosts`. After a move, a program went on resolving another name to its old address.

**Cause.** The copy with the program's own lines was written once.

**Fix.** The supervisor holds the machine's file open beneath the copy, and writes the copy again when that file's size or time changes. It looks once a second, and whenever its mounts change, as they do when the file is replaced. It mounts on the descriptor that it copied from, so a replacement in between is not hidden.

**Cost.** An edit in place shows up to a second late. Each such program's supervisor makes three `stat` calls a second. When the file is replaced, the program's own name is missing until the copy is back. A file that the machine later mounts on `/etc/hosts` was not tried.

**Tests.** `moved-program-reads-a-stale-hosts-file` and `moved-program-misses-later-edits-of-hosts`.
