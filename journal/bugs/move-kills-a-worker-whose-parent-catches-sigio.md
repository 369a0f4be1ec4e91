# A move killed a worker whose parent caught `SIGIO`

**Found by** an independent test of [the fix for Unix writers](move-loses-a-unix-writers-sigio.md), which had caused it. No release had it.

**How it showed.** A worker owned a Unix stream with `O_ASYNC`, and was blocked partway through a write. Its parent held that socket too, and caught `SIGIO`. After a move the worker died of that signal, with 63,456 bytes unwritten.

**Cause.** To tell a waiting writer from one that the stop had interrupted, the source asked whether the process that held the descriptor expected `SIGIO`. But the signal goes to the file's owner.

**Fix** (`sockets.MayAwaitSignal`). It asks the file for its owner and its signal. If the owner is a group, every member must expect that signal.

**Cost.** For a blocking socket that a group owns, the freeze includes a listing of `/proc`.

**Tests.** The script of this name, and `TestAProcessThatSIGIOWouldEndAwaitsItOnlyIfItsWritesNeverBlock`.

That mend withheld the signal from a group in which one member ignores it, as the next independent test found (`move-loses-a-sigio-that-goes-to-a-group`). Such a member cannot be ended by it, and now counts as expecting it.
