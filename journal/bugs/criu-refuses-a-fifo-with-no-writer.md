# A CRIU move is refused while the input is a named pipe that never had a writer

**Found by** an independent test of the CRIU mover's mends. It is open, and loses nothing.

**How it showed.** A program had read the end of such a pipe, opened with `O_NONBLOCK`, and its move aborted for unread input (`criu-refuses-a-fifo-with-no-writer`).

**Cause.** `read` reports the end, but `poll` does not until a writer has come and gone, and the check goes by `poll`.

**Not changed,** by argument. A program that polls is still waiting for its first writer. The target's pipe would show it a false end, and what is written later would be lost. Nothing tells which kind a program is.
