# A move lost the `SIGIO` that a Unix socket's writer waited for

**Found by** an independent review of the design, as what [the fix for TCP](move-loses-the-sigio-that-a-writer-waits-for.md) had left. It is still open.

**How it showed.** A writer with `O_ASYNC` had met `EAGAIN` on a Unix socket, and after a move never heard of room. `move-loses-a-unix-writers-sigio` is expected to fail.

**Cause.** Linux sends that signal only for a socket that has turned a writer away. On a Unix stream only a failed write sets that flag, and a write that did not fail would add data.

**A failed attempt.** Commit 4e3e6dc2, "Give a Unix socket's writer the SIGIO that it waits for", shrank the send buffer and wrote one byte from a null address. That fails with `EAGAIN`, which sets the flag, or else with `EFAULT`, so it can add nothing. In the second case the mover sent the owner `SIGIO` itself, unless it had chosen its signal with `F_SETSIG`.

The script passed under both engines. The wrong guess was that one `SIGIO` too many does no harm. An independent test found two bugs that were worse than this one, so the commit was undone:

- [A move killed a worker](move-kills-a-worker-with-a-spurious-sigio.md) that had never waited for room.
- [A move hung for 31 s](async-unix-socket-freezes-a-container-for-30-s.md) if a child's end of a pair had `O_ASYNC`.

**Left to try.** Carry the source's `SOCKWQ_ASYNC_NOSPACE`, and act only if it was set. That needs a way to learn the flag. The standby must pass over the guests that a parent makes for its child, and visit the child's own descriptors under `Taken`.
