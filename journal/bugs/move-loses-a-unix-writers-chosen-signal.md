# A move lost the signal that a Unix socket's writer had chosen

**Found by** an independent test of [the fix for Unix writers](move-loses-a-unix-writers-sigio.md), which had missed it. Release 0.7 has it too.

**How it showed.** A socket with `O_ASYNC` and `F_SETSIG`, but without `O_NONBLOCK`, had turned away a write with `MSG_DONTWAIT`. After a move its writer never heard of room.

**Cause.** The source asked only whether the process expected `SIGIO`.

**Fix** (`sockets.MayAwaitSignal`). It asks about the file's own signal.

**Tests.** The script of this name, and `TestAProcessThatSIGIOWouldEndAwaitsItOnlyIfItsWritesNeverBlock`.
