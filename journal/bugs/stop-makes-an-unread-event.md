# A move's own stop left a watch with an unread event

**Found by** an independent test of [the brake](../killed-dump.md), before any release.

**How it showed.** A parent followed its busy child's log with inotify, and only 3 to 6 moves of 12 committed (`watcher-of-its-childs-log-cannot-move`).

**Cause.** Parents stop first, so the child wrote on. An unread event aborts a move.

**Fix.** If a watch has events once the tree has stopped, the brake lets it run until it has read them, and stops it again. It tries 20 times, for up to half a second, and gives up on a program that does not read within 50 ms. Then 12 of 12 committed.
Stopping watchers last was rejected on paper: a parent would see its child stop.

**Tests.** The script.

**Cost.** Each try is one more `SIGCONT` for the program, and its connections stay held meanwhile. A task without watches pays only one more listing of its descriptors, before the freeze.
