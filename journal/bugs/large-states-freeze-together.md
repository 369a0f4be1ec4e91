# Large states were frozen together, and waited for each other

**Found by** an independent test of moves and forwarding.

**How it showed.** Forty tasks of 20 MiB, with checkpoints of 500 ms, left a host over 1 Gbit/s. Their streams stalled for up to 9.3 s (`large-states-freeze-together`).

**Cause.** A task's turn lapsed after 20 ms while its checkpoint ran, and every finished checkpoint was sent at once.

**Fix.** Nothing freezes while a state waits for the link, and freezes start as far apart as states took to send.

**Tests.** `TestTasksWithLargeStatesDoNotShareTheLink`.

**What failed.** Watching the link's backlog alone let two tasks in before either had a state. Dropping the rests between copies raised `large-state`'s p99 to over a second ([how many to freeze](../how-many-to-freeze.md#what-the-model-does-not-cover)).
