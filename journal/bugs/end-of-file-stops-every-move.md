# A container under `script` never moved

**Found by** an independent test of [the refusal of a terminal's unread data](a-look-harms-the-task.md), before any release.

**How it showed.** Every move froze it and aborted (`container-under-script-never-moves`).

**Cause.** `script` types an end-of-file character when its own input ends, and a program that reads no input leaves it there for good.

**Fix.** `terminals.go`. To overlook it would have lost it, since CRIU reads it and writes nothing back. One that is a terminal's only input is noted before the dump, and typed again at the target, or at the source after an abort.

**Tests.** The script, and `holds-terminal-keeps-its-end-of-file`, which reads it after an abort and two moves.

**Cost.** The target lists such a process's descriptors twice more, which was not timed. Other unread data is still refused, and only in the freeze.
