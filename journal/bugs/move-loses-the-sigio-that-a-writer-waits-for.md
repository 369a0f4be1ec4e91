# A move lost the `SIGIO` that a writer waited for

**Found by** an independent review of the design.

**How it showed.** A writer with `O_ASYNC` had met `EAGAIN`, and waited for `SIGIO`. After a move it waited for ever (`move-loses-the-sigio-that-a-writer-waits-for`).

**Cause.** Linux sends that signal only for a socket that has turned a writer away. The flag that says so was declared irrelevant, and a restored socket lacks it.

**Fix.** Just before the release, the mover shrinks the send buffer of each such TCP connection that has data to send, polls it, and gives the size back. The poll sets the flag, and the kernel signals at once if there is room, or else when there is.

**Tests.** `TestARestoredWriterHearsOfRoom`, and the script under both engines.

**Cost.** A writer that was not waiting may get one `SIGIO` too many. A Unix socket [was fixed later](move-loses-a-unix-writers-sigio.md).
