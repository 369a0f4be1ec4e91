# The census destroyed a task that ran on a host which had answered

**Found by** an independent test of restores and vouches.

**How it showed.** A move was open when the store was lost. The census reached the target, the handoff then ended, and the source was switched off. The target was
told to discard the only copy, which was running.

**Cause.** The target's account said "arriving", and it went on with the move afterwards. An arriving copy goes on only by its source's word, and there was none.

**Fix.** An account may not become untrue.

- A target that is counted refuses every move that it has not restored, as a source already kept every task that it had not released.
- A restored copy cannot be refused, since it may be the only one. So just before the census ends, the leader asks such hosts again, with `Final`. They
  give a fresh account, and take no release until the store has decided, even after a restart of the agent.

**Tests.** `TestATargetsFinalAccountStaysTrue` for the agent, `TestATargetIsAskedAgainBeforeItsCopyIsDropped` for the leader, and the script `census-drops-a-running-target`.

**Cost.** A flag in `Census` and `Holdings`, and in the agent's saved state. A census with such a copy takes one more round of 100 ms. Moves that are copying when the target is counted abort.

**Not built.** Ignoring releases from the first account on needs no second round. But a census may wait long for an operator, and the task would be frozen
throughout and then lost, with its release on the wire.
