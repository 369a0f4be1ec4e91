# A replayed detour made a restarted router give an old name

**Found by** `TestNamesChangeHandsInAStorm`, when a change to retries gave its seeds new histories.

**Cause.** A new process cannot tell a replay. This one knew of revision 39, but took an old reply that the store was at 16 as proof that its table lacked nothing.

**Fix.** A peer's word counts only once the table has reached the highest revision that the router knew of when the word came.

**Test.** `TestAReplayDoesNotVouchForATableThatIsKnownToBeBehind`.

**Since then.** A new process that heard nothing but replays still believed them. A reply must now echo that process, which `TestARestartedRouterThatHearsOnlyReplaysGivesNoNames` guards.
