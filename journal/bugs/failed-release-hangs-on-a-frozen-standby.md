# A failed release hung on a frozen standby

**Found by** a developer, as a trigger that has since gone made a target's move hang under cgroup v1.

**Cause.** `StandbyTree.Release` first set the offsets in files of `/proc`, and asked for the `SIGIO` of blocked writers. Both borrow the standby's descriptors, which can fail, as when the mover has none to spare. It then killed the standby, and waited for its end. But its caller had frozen the cgroup by then, and under v1 a frozen process does not die.

**Fix.** Those steps end `Receive` instead, before the cgroup is frozen. `Release` now only lets the threads go. It costs nothing.

**Test.** `TestAReleaseBorrowsNoDescriptor` takes away the means to borrow just before the release.
