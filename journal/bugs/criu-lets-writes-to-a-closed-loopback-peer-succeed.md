# After a move by CRIU, writes to a closed loopback peer succeeded

**Found by** an independent test of [the fix that kept such a connection from being reset](move-resets-a-closed-loopback-connection-and-pins-its-task.md).

**How it showed.** 100 of 100 writes succeeded, where the second should fail with `EPIPE`.

**Cause.** CRIU gives a restored socket its peer's FIN in a packet of its own. That packet advertises the low 16 bits of the socket's own receive window, which was 65,536. So the socket took its peer's window for closed, and queued what it was given.
A living peer corrects that at once. Here there was none, and the first probe came after 3 s.

**Fix.** The target opens the window of each such end again, in repair mode (`tcprepair.OpenWindow`). Its first write then draws the reset.

**Cost.** Two calls for each socket of a task that has such an end, and seven more for the end.

**Test.** `criu-lets-writes-to-a-closed-loopback-peer-succeed`, in which one write now succeeds.
