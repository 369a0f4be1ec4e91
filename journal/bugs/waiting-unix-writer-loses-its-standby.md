# A waiting Unix writer lost its standby

**Found by** an independent test of [the fix for Unix writers](move-loses-a-unix-writers-sigio.md), which had caused it. No release had it.

**How it showed.** A writer waited for `SIGIO`, and its reader had stopped inside a write. CRIU then took over from the standby, at that move and the next.

**Cause.** The copy is charged only for the unread part of that write, and so had room. Linux looks for room whenever a buffer is resized, so `TurnWriterAway` raised the signal as it put the size back. The comparison then found a pending signal that the source lacked.

**Fix** (`sockets/room.go`). `O_ASYNC` is off during that call. The signal comes once the reader has finished a write, which is when the source's could first have come.

**Cost.** Three more calls. A file with a chosen signal is left as it was, since to set `O_ASYNC` again would change the number in `si_fd`. Only CRIU carries such a file, and its owner may hear early of room that is really there.

**Test.** The script of this name.
