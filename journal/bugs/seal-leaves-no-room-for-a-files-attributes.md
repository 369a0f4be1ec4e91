# A seal leaves no room for a file's own attributes

**Found by** an independent test of the mends of moves. Release 0.5 moves such a file.

**How it shows.** A file's extended attributes fill the 4 KiB that ext4 allows. Its move aborts with "no space left on device", and the task stays on its source.

**Cause.** An arriving file carries one attribute of Perch's until the journal is synced, which proves whose it is after a power cut.

**Why it is kept.** Without that proof, a recovery deleted others' files. No fix was tried. The receiver could sync the journal and drop the seal when an attribute does not fit.

**Test.** `seal-leaves-no-room-for-a-files-attributes`, which is expected to fail.
