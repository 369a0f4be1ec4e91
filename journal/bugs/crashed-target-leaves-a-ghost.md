# A target that crashed in mid-restore left a deleted file's copy

**Found by** reading the fix for [ghosts](ghosts-touch-live-files.md). `crashed-target-leaves-a-ghost` kills the target's supervisor, and found `scratch.cr.7d184cb0.ghost` in a shared directory.

**Cause.** Only the supervisor knew the names that CRIU would make.

**Fix.** It first writes them to a locked note in `task-data-dir`. The agent removes the files of every note that is not locked, as it starts and when a supervisor has died.

**Test.** That script.

**Cost.** One small `fsync` in the freeze of a task that has a deleted file outside its container's root.
