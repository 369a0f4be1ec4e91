# A stream that both ends closed never ended

**Found by** an independent test of the changes to streams. It came with the fix for [a lost reply](close-drops-the-reply.md).

**How it showed.** A server greeted each caller and closed, and each caller sent a word and closed. Of 500 streams, 70 to 100 still retransmitted once a second 25 s later.

**Cause.** A closed `Conn` acknowledges no new data, and waits until its own is acknowledged. When the last messages cross, both ends do that.

**Fix.** An end that spurns data says so. One that hears that, and has closed too, resets the stream, since nobody will read either way.

**Rejected on paper.** Giving up after 10 s whether or not the peer has a backlog. A one-way partition would then lose the reply.

**Test.** `TestAStreamThatBothEndsAbandonEnds`.

**Cost.** Another flag that meant nothing without data.
