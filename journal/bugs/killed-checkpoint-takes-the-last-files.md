# A killed checkpoint took the last copy of its files along

**Found by** an independent test of files.

**How it showed.** A move's source had died for good. The frozen program on the target was killed, or its machine shut down, and its supervisor deleted the volume.

**Cause.** A supervisor whose program ends discards it with no fate, and the carrier undid an arrival for every fate but `lost`.

**Fix.** A whole arrival is undone only if it is known to be abandoned or deleted, or its restore failed. Otherwise its journal is released, and `Ledger.Recover` settles it as it does after a crash.
So later news of an abort still undoes it, and a task that turns out to live elsewhere may replace the files.

**Tests.** `TestAWholeArrivalIsUndoneOnlyForAKnownFate`, and the script `killed-checkpoint-takes-the-last-files`, also with `SHUTDOWN=1`.

**Cost.** None.
