# A replayed detour made a restarted router give an old name

**Found by** `TestNamesChangeHandsInAStorm`, when a change to retries gave its seeds new histories.

**Cause.** A new process cannot tell a replay. This one knew of revision 39, but took an old reply that the store was at 16 as proof that its table lacked nothing.

**Fix.** A peer's word counts only once the table has reached the highest revision that the router knew of when the word came.

**Test.** `TestAReplayDoesNotVouchForATableThatIsKnownToBeBehind`.

**What is left.** By the code, a new process that hears nothing but replays still believes them. Closing that takes a nonce in the request and its reply.
