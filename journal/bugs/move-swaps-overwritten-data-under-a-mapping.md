# A move changed what a mapping of an overwritten file shows

**Found by** a reading of the fix for `move-swaps-an-overwritten-library-under-a-process`.

**How it showed.** A mapping keeps to the image's file when that is overwritten in the layer, and a restore maps the new one. In a test, such a move of a data file was not refused.

**Cause.** Only executable mappings were compared, since others may differ for good reasons: private changes, and writes that are under way.

**Fix.** All are compared. `pagemap` tells which pages are the process's own. A page in the same frame as the present file's shows that the mapping is of that file, which ends the comparison.
The task can still move cold.

**Tests.** `TestDataThatWasOverwrittenUnderItsMappingMovesOnlyCold` and `TestAMappedFileThatIsBeingWrittenIsNotStale`.

**Cost.** A round reads a process's list of mappings if a file that it has mapped has changed in the layer. That was not timed.
