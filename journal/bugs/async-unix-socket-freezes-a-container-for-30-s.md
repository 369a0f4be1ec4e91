# `O_ASYNC` on a child's Unix socket froze its container for 31 s

**Found by** an independent test of [the attempt to carry a Unix writer's signal](move-loses-a-unix-writers-sigio.md). No release had it.

**How it showed.** A worker's end of a socket pair had `O_ASYNC`, with nothing queued. Its container stayed frozen for 31 s, and the move aborted.

**Cause.** With commit 4e3e6dc2, `awaitRoom` also took the guests that a parent makes for its child. They are closed by then, so it failed. `StandbyTree.Release` then discarded a standby whose cgroup was frozen. Under cgroup v1 `SIGKILL` stays pending there, so the mover hung and never reported the error.

**Fix.** That commit was undone. Any other error at that point of `Release` would still hang.

**Cost.** A Unix socket's writer lost its `SIGIO` again, until [a later fix](move-loses-a-unix-writers-sigio.md).

**Test.** `async-unix-socket-freezes-a-container-for-30-s`.
