# A thousand watchers deposed the leader

**Found by** an independent test of limits and guards.

**Symptom.** 1,000 watchers followed every change while 100,000 tasks were created. The leader lost its term, and 93 of 150 moves
committed, the slowest in 2 s (`watchers-depose-the-leader`).

**Cause.** Each watcher encodes every event for itself. The log's thread waited for a core behind them all.

**Fix.** Pages of over 16 events take turns, on a quarter of the cores. A turn ends after 20 ms even if the page has not gone, or one slow
reader would hold up the rest. Sharing encoded pages was rejected: watchers differ in filter, position and encoding.

**Test.** `TestWatchersTakeTurnsAndAStuckOneGivesItsUp` covers the turns, and the script their use. It now has no election and 145 moves,
the slowest in 305 ms.

**Cost.** Many watchers catch up with a burst more slowly, and may fall out of range sooner.

**The first fix caused a bug,** which an independent test of it found (`slow-watchers-end-a-fast-watch`). A turn of 20 ms let twenty slow readers hold a fast
one to their pace, until it fell out of range. A turn now ends after 2 ms, so the turns also act as a limit on pages a second.
