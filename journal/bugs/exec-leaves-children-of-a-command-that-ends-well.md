# `perch exec` left the children of a command that ended well

**Found by** an independent test of the fix that kills a command's children.

**How it showed.** A move ended `tcpdump` in a pipeline, so the shell exited 0. Its background job ran on.

**Cause.** The children were killed only if the command had failed.

**Fix.** They are killed whenever the task has left by then. The exit status stays 0, so it costs nothing.

**Test.** `exec-leaves-children-of-a-command-that-ends-well`. [A detached job](exec-leaves-a-detached-job.md) still runs on.
