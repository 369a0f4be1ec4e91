# A CRIU move dropped output that the program had written

**Found by** an independent test of CRIU moves.

**How it showed.** With a slow reader behind `perch run`, over 4,000 of 20,000 lines were neither in its output nor in the target's log. It exited 0.

**Cause.** A discarded supervisor left without waiting for its relay, and what was in the program's pipe died with it. Input had the same shape: what the program had yet to read
was dropped, and it took that for the end.

**Fix.** The supervisor waits for its relay. If the reader is stuck, a further interrupt after the program's 10 s gives up, with an error. Unread input aborts the move, unless it was typed at a terminal.

**Tests.** `TestOutputOutlastsTheCopyThatWroteIt` and `TestUnreadInputIsRefused`.

**Cost.** A program that is given input and never reads it cannot move. The abort says to use `</dev/null`.
