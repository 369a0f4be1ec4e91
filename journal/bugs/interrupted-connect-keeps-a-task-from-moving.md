# A connect that was once interrupted kept a task from moving

**Found by** an independent test of [the fix for a connect under a handler](connect-under-a-handler-fails-after-a-move.md), commit 03864b20. No release had it.

**How it showed.** A signal with `SA_RESTART` interrupted a blocking `connect`, and its handler returned at once. The program later waited in `read`, with a buffer on its stack. Every live move aborted after a freeze of 0.5 s, though the dry run said that it would move.

**Cause.** The handler's old frame lay in that buffer, and the search for frames took it for a live one. A `connect` lasts far longer than a reading of the clock, so signals often leave such frames.

| Option | Verdict |
|---|---|
| Count a frame only if its descriptor is a connected socket | A stale frame's usually is. |
| Count it only if the thread blocks a signal that the frame's mask does not | It would miss a handler with `SA_NODEFER`, and still pin a thread that has blocked a signal since. Not built. |
| **Pass over such frames, as 0.7 does** | Chosen. |

**Fix.** That part of the commit was undone. The cost is that a `connect` fails with `EISCONN` again if its handler runs at the freeze.

**Test.** The script `interrupted-connect-keeps-a-task-from-moving`.
