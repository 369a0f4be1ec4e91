# A task that dials unknown addresses silences its neighbours

**Found by** an independent test of streams.

**How it showed.** Three tasks each dialled 4,000 addresses a second that nobody had, and waited. Their neighbours' streams stalled for 15 s, the host resent 4.2 million hellos, and moves did not end.

**Cause.** Every unanswered opening repeated its hello once a second, so the work grew with the number left open, to 131,072 a second for each task. Each hello crossed a router, and drew an answer. A task's tick fired all of its
streams' due timers before the lane read its socket again. The task's own timers already took turns, but its streams' did not.

**Fix** (`internal/gotask/stream/share.go`). A tick fires 256 stream timers at most, and a task with more goes behind its lane's other work. Unanswered hellos wait in a heap of their own, oldest first, for a budget of 500 a second.
Each answer pays for two more, so 10,000 openings to a peer that was cut off all open within a second of its return. Time spent waiting for the budget counts as silence, so an opening still times out after about 15 minutes.

**Tests.** `share_test.go`. Without the fix, 110,000 hellos were repeated in 10 s, and one tick resent 2,000 segments. The script `scanner-deafens-its-host` now exits 0: its longest stall was 88 ms, 48 of 48 moves
committed, and 43,869 hellos were repeated.

**Cost.** A task with n unanswered openings repeats each only every n / 500 seconds. That includes a real opening of the same task whose hello, and the path's retries of it, were all lost. No format changed.

**Not done.** The scanners' host held 724 MiB for 300,000 openings, since each holds a segment. `MaxStreams` bounds that for each task. A budget checked by each stream at its own timer was rejected on paper: all 131,072 would still wake each second.
