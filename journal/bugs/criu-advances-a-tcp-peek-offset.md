# CRIU advanced a TCP socket's offset for peeks

**Found by** an independent test of blocked calls. Release 0.7 has it too.

**How it showed.** A connection had `SO_PEEK_OFF` at zero, and unread data. After a move, its peeks saw none of that data.

**Cause.** CRIU peeks at the queue, which advances the offset. The source read the option for the target only afterwards.

**Fix.** The source first puts back the offset that it noted for an abort. That costs one more `getsockopt` for each socket that CRIU dumps.

With an offset above zero and unread data, CRIU's peek is short, so the move aborts and the task runs on unharmed. That is rare, and ends once the data is read.

**Test.** The script of this name.
