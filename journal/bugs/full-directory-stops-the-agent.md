# A full directory made the agent exit

**Found by** an independent test of the third release.

**How it showed.** It exited six times, and open connections stalled for 13 s (`run-directory-full`).

**Cause.** Any failure to save its state stopped the agent.

**Fix.** The state is written to reserved room, and swapped in ([movers](../movers.md#an-open-device-outranks-any-record)). The agent keeps forwarding, and declines only what it cannot save.

**Tests.** `TestAgentCarriesOnInAFullDirectory`.

**A bug that this fix caused.** A source could then copy a state for a move that its next process did not know of. Nothing is now frozen or restored until the move is saved ([streaming state](../streaming-state.md#faults-that-the-tests-found)).
