# Restored programs inherited the agent's OOM score and time slice

**Found by** a review of the third release.

**How it showed.** What a move program restored was as safe from the OOM killer as the agent, and had its short slices.

**Cause.** A move program was an ordinary child of the agent.

**Fix.** It starts with an ordinary priority, time slice and OOM score.

**Tests.** `TestProgramsAreOrdinary`, which caught both when they were [planted](../audit.md).
