# An agent whose move program was missing for a moment was never restarted

**Found by** an independent test of nodes' settings.

**How it showed.** An agent started before the file system with its `--move-program` was mounted. It exited 2, after which its unit does not try again (`late-move-program-keeps-the-agent-down`).

**Cause.** Every error in checking the mover counted as bad usage.

**Fix.** A program that cannot be found exits 1, as in the last release.

**Tests.** `TestAnAgentWhoseMoveProgramIsNotThereYetIsRestarted`. The script failed before and holds after.

**Cost.** A mistyped path is retried for ever, as any missing file is.
