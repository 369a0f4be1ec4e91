# A move lost the `SIGIO` that a Unix socket's writer waited for

**Found by** an independent review of the design, as what [the fix for TCP](move-loses-the-sigio-that-a-writer-waits-for.md) had left.

**How it showed.** A writer with `O_ASYNC` had met `EAGAIN` on a Unix socket, and after a move never heard of room (`move-loses-a-unix-writers-sigio`).

**Cause.** Linux sends that signal only for a socket that has turned a writer away. On a Unix stream only a failed write sets that flag, and a write that did not fail would add data.

**Fix.** `tcprepair.AwaitRoom` shrinks the send buffer, as it does for TCP, and writes one byte from a null address. That fails with `EAGAIN`, which sets the flag, or else with `EFAULT`, so it can add nothing. In the second case too little is queued to fill the smallest buffer, and the mover sends the owner `SIGIO` itself.

**Cost.** A few calls for each Unix socket with `O_ASYNC` that has unread data. A writer that was not waiting may get one `SIGIO` too many.
An owner that has chosen its signal with `F_SETSIG` gets none in the second case, since only the kernel can fill in its details. That takes under 4,608 bytes in the restored queue, and a move by CRIU. It stays open as `criu-loses-a-unix-writers-chosen-signal`, with `TestAUnixWriterWithAShortQueueGetsItsChosenSignal`.

**Tests.** `TestARestoredUnixWriterHearsOfRoom`, the row `unix_writer` of `TestTimersAndWaitsAreCarried`, which failed before, and the script under both engines.
