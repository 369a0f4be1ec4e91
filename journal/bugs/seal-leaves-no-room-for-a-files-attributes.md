# A seal leaves no room for a file's own attributes

**Found by** an independent test of the mends of moves. Release 0.5 moves such a file.

**How it shows.** A file's extended attributes fill the 4 KiB that ext4 allows. Its move aborts with "no space left on device", and the task stays on its source.

**Cause.** An arriving file carries one attribute of Perch's until the journal is synced, which proves whose it is after a power cut.

**Fix.** A file is [hidden while it is written](recovery-deletes-what-looks-unfinished.md), so it is sealed only after it has its own attributes. If the seal does not fit, the journal is synced instead.
A directory is sealed first. If its attributes then fail, the journal is synced, and they are set again from none, since ext4 packs them by their order.

**Cost.** One sync of the journal for each such file.

**Tests.** `TestASealLeavesRoomForAllAttributes`, and the script `seal-leaves-no-room-for-a-files-attributes`.
