# A move turned an urgent byte into an ordinary one

**Found by** reading, while the fix for unread urgent data was written, and then reproduced with CRIU (`criu-sends-urgent-data-as-ordinary`).

**How it showed.** A program wrote an urgent byte behind 300 kB that its peer had no room for, and moved. The peer read one byte too many. It was the same over loopback.

**Cause.** Repair mode neither shows nor sets the urgent pointer, so any mover restores that byte as data. The agent had the same fault in three places: it rebuilt closed and
unaccepted connections without the pointer, and resent kept segments under a later header, whose pointer marks another byte.

**Fix.** No call shows outgoing urgent data, but packets do: the segment that carries it, and until then any acknowledgement. The agent keeps such segments, makes each socket with a queue send an
acknowledgement in the freeze, and aborts the move if one is urgent. It resends nothing for such a socket. Over loopback the CRIU mover asks in the same way, and its hold counts the urgent answers.

**Tests.** `internal/task/luggage/urgent_test.go` and `TestUrgentDataOverLoopbackIsRefused`. The script failed before, and passes with and without `LOOPBACK=1`.

**Cost.** Established sockets are always listed in the freeze, which a shortcut used to avoid. `BenchmarkFreeze`, with 1,000 connections, gathers in 2.6 ms and not 1.3, in a freeze of 42 ms (one run each).

**Not chosen.** The window probe that ends repair mode needs no question, but a half-closed socket sends none, and it lacks the flag once 64 KiB are in flight.
A socket answers the safe question only twice a second, so a move that was tried again would have missed the byte. Data outside the window is always answered, but a guessed number could fall
inside it. `tcp_invalid_ratelimit` is lifted for the moment instead.
