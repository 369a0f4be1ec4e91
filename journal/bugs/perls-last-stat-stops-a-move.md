# Perl's last `stat` stopped a move

**Found by** an independent test of the changes to moves.

**How it showed.** A Perl server that asked for its open log's size with `-s` was refused a live move (`perl-that-checks-its-logs-size-cannot-move`).

**Cause.** The [search for a file's numbers](../file-identity.md#refusing-by-evidence) took any whole `struct stat` in the heap for evidence. Perl keeps its last one there, as the handle `_`.

**Fix.** That is no evidence in a process that maps Perl's interpreter. The other kinds of evidence still count there. To ask for the descriptor's number beside every `struct stat` would name no program, but would pass any C program that keeps the two apart.

**What it costs.** A C library in such a process that keeps only a `struct stat` is not seen. Ruby and gawk may keep one as Perl does, and were not tried.

**Tests.** `TestPerlsLastStatIsNoEvidence`, and the script.
