# Tasks of alternating kinds held the log's thread for seconds

**Found by** an independent test of limits and guards.

**Symptom.** With 1.3 million tasks of two kinds, created in turn, one creation took seconds and deposed the leader
(`mixed-kinds-stall-the-store`).

**Cause.** Kinds are kept as runs, which are pruned whenever their number has doubled. For each run, `Table.From` scanned its
chunk from the start, and the run was hashed twice.

**Fix.** `From` starts at the slot, and only runs that are dropped are hashed. Pruning 100,000 runs went from 345 ms to 2.2 ms on a
busy machine. The result is the same, so no edition is needed, as pruning a little at a time would have.

**Test.** `TestPruningKindsCostsLessThanCreatingTheirTasks` compares two times, with a factor of 20 to spare. It fails without the fix.

**Cost.** None. The pass is still linear: about 45 ms for 2 million runs, by that figure.
