# A program that 0.5 started lost a lock in its first move

**Found by** an independent test of moves between releases.

**How it showed.** After a finished upgrade, a drain moved such a program. Its fcntl lock on a mapped file was gone, so a second process got it too.

**Cause.** CRIU loses those locks as it restores. The target takes them again from the inventory, but a program keeps the supervisor that started it, and that of 0.5 sends none.

**Fix.** Without an inventory, the target takes them from CRIU's own image of locks. To refuse every program of 0.5 would keep an upgraded fleet from being drained.

**Tests.** `program-of-0-5-loses-its-lock-after-the-finish`.

**Cost.** A visit to the process for each lock, in that one freeze; not timed. By the code, a lock that was taken through an inherited descriptor is not in that image, and is still lost.
