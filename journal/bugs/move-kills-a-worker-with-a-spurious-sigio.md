# A move killed a worker with a `SIGIO` that nothing had caused

**Found by** an independent test of [the attempt to carry a Unix writer's signal](move-loses-a-unix-writers-sigio.md). No release had it.

**How it showed.** A worker had a Unix socket with `O_ASYNC` and that signal's default action, so that it would end with its parent. It had sent five bytes that were unread. The move committed, and the worker died of signal 29, under both engines.

**Cause.** Commit 4e3e6dc2 signalled the owner of any such socket with unread data, though no writer had been turned away.

**Fix.** That commit was undone.

**Cost.** A Unix socket's writer lost its `SIGIO` again, until [a later fix](move-loses-a-unix-writers-sigio.md).

**Test.** `move-kills-a-worker-with-a-spurious-sigio`.
