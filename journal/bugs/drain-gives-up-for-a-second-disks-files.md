# A drain gave up on a target that only lacked room

**Found by** an independent test of room, with `drain-gives-up-for-want-of-room-for-a-second-disks-files`.

**How it showed.** Three moves aborted, and the drain did not go on once there was room.

**Cause.** Since the fix for `small-system-disk-refuses-a-volume-on-another`, files on the source's second disk do not count against a target's first. This target had only one, so its mover failed, and three failures bar a host.

**Fix.** Once a host has failed a task, the drain counts all of the files against the disk that it knows, and so waits for room.

**Test.** The script.

**Cost.** One move still aborts, before the freeze. A host with a small first disk and a large second one gets one try at such a task, and not three.
