# An unreadable record was taken for "no namespace"

**Found by** a review of the code.

**How it showed.** The move committed with nothing moved, and the source destroyed the container.

**Cause.** Any error in reading the record counted as absence.

**Fix.** Only a missing file means that there is no namespace, and even then an open device outranks it ([movers](../movers.md#an-open-device-outranks-any-record)). Any other error aborts the move, and a damaged record is written again.

**Tests.** `TestUnreadableRecordAbortsTheMove`.

**Cost.** None.
