# A move filled a hole in a tmpfs file

**Found by** an independent test of moves, with `holds-random-files-and-memory` and its `late-holes`, on starved cores.

**How it showed.** A file's contents were right, but it had a page where the task had punched a hole. Once that was on the source of an aborted move.

**Cause.** A round hashes a file through a mapping, after `mincore` has found the pages there. If the task punched one in between, the read gave the file a new page.

**Fix.** The mapping is registered with a userfaultfd that turns a missing page into `SIGBUS`, which the comparison already survives. Without one, the file is read until the freeze.

**Test.** `TestAComparisonFillsNoHoleThatWasPunchedUnderIt`.

**Cost.** One call for each mapping, before the freeze.

**Still open:** `dump-fills-the-first-hole-of-a-tmpfs-file`. To take that race for the only cause was a wrong guess: the random script failed again, at a file's first page.
CRIU's look for a build id fills that page of each open file in a tmpfs. With `file-validation filesize` the script holds. That was not kept, since the check keeps a task from being restored on another binary.
To punch the page again after the dump was rejected on paper: the last round of files runs beside the dump, so it may have sent the page by then, and a punch sets the file's time and sets off the task's watches.
