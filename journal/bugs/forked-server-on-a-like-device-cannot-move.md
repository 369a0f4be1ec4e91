# A forked server could not move to a host with a like device

**Found by** an independent test of the changes to moves, as what [an earlier fix](move-unshares-the-loaders-pages.md) had left.

**How it showed.** A server had 150 libraries and 50 workers under a limit of 128 MiB. Its libraries' old device number was in use at the target too, so each worker needed the new numbers. That would have unshared 30 MiB, and the move aborted in its freeze (`forked-server-on-a-like-device-cannot-move`).

**Cause.** The numbers were written after the copy had forked.

**Fix.** A standby that is about to be forked four times or more is given them first, if they could mislead and would otherwise unshare a MiB. Its workers then share those pages, and the freeze finds nothing left to write. The script's server grows from 3 to 4 MiB.

That standby has the memory of a running process, so its list may be torn. The freeze therefore walks each process's list again, and takes back whatever was written to a place that holds no numbers.
The target finds that place by the fields around it. A search for the right numbers, as the source makes, could find them in a neighbour's entry, since a copy may have another library's old inode.

**Cost.** One more walk of each process's list in the freeze, only for a tree that was written to ahead.

**What is left.** CRIU forks its processes itself, in the freeze, so such a server still aborts its move under that engine. So may one whose workers are forked a few in each round.

**Tests.** The script, and `TestAnIDThatWasWrittenAheadIsTakenBackUnlessItIsInTheList`.
`forked-server-on-a-like-device-cannot-move-by-criu` is expected to fail.
