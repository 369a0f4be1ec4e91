# A move lost the `SIGIO` that a Unix socket's writer waited for

**Found by** an independent review of the design, as what [the fix for TCP](move-loses-the-sigio-that-a-writer-waits-for.md) had left.

**How it showed.** A writer with `O_ASYNC` had met `EAGAIN` on a Unix socket, and after a move never heard of room.

**Cause.** Linux sends that signal only for a socket that has turned a writer away. On a Unix stream only a failed write sets that flag, and a write that did not fail would add data.

**A failed attempt.** Commit 4e3e6dc2, "Give a Unix socket's writer the SIGIO that it waits for", shrank the send buffer and wrote one byte from a null address. That fails with `EAGAIN`, which sets the flag, or else with `EFAULT`, so it can add nothing. In the second case the mover sent the owner `SIGIO` itself, unless it had chosen its signal with `F_SETSIG`.

The script passed under both engines. The wrong guess was that one `SIGIO` too many does no harm. An independent test found two bugs that were worse than this one, so the commit was undone:

- [A move killed a worker](move-kills-a-worker-with-a-spurious-sigio.md) that had never waited for room.
- [A move hung for 31 s](async-unix-socket-freezes-a-container-for-30-s.md) if a child's end of a pair had `O_ASYNC`.

**Fix.** The source reads the socket's own flag, `SOCKWQ_ASYNC_NOSPACE`, and the target acts only if that was set (`sockets.TurnWriterAway`). It shrinks the buffer, and makes the write that cannot succeed, or a poll for datagrams and packets.
The mover never sends a signal itself. A standby does this while a parent's guests are still open, and before the comparison. CRIU's queue [keeps its writes apart](move-times-out-a-write-to-a-slow-reader.md), so it takes as much room as the source's.

Linux also sets the flag when a stop interrupts a blocked write. So it is not carried for a socket without `O_NONBLOCK` whose owner neither blocks nor catches its signal, which might die of it.

**Cost.** A few calls for each Unix socket with `O_ASYNC`. A move aborts if a waiting writer has too little queued to fill the smallest buffer, of 4,608 bytes, which takes a `SO_SNDBUF` under about 9 KiB. A target of 0.7 still loses the flag.

**Tests.** The script under both engines, `holds-unix-writers-through-moves`, `TestAWriterThatWasTurnedAwayHearsOfRoom`, and the two scripts of the failed attempt.
