# A target copied a directory into itself after its source had died

**Found by** a review of the journal's admitted gaps.

**How it showed.** Two hosts share a kernel, and the target's directory for a task lies inside the source's. The source's mover dies as the copy begins, and the target writes copies among the task's own files.

**Cause.** The target looked for an overlap only if it saw the source's [lock on the kernel](storage-was-shared-by-guess.md#clones), which ends with the mover. Without the lock the hosts may be clones of one machine, and we had thought that clones would all be refused.

**Fix.** That fear holds only for equal locations, which clones have for every path. One location strictly inside the other is not what clones look like. So an equal boot id now suffices for that doubt.

**Cost.** Clones are refused a directory if their mounts put one's path inside the other's on the same device.

**Tests.** The rows "a dead source" of `TestStorageIsSharedOrChangedOnlyByProof`.

## What is left

The hosts share the very same directory, somebody replaces it just after the source has described it, and the source's mover dies before the target has looked. The target then fills the new directory, and the abort takes that back.
The target sees an equal boot id, an equal location, another inode and no lock. It sees exactly the same in a move between clones, of a directory that each has made since their snapshot, and there it must copy. So no rule at the target can tell the two apart.
A mark that outlived the mover would, but every kind that we know either stays for good or changes the task's files. `TestATargetLeavesAReplacedDirectoryAloneThoughTheSourceHasDied` is expected to fail.
