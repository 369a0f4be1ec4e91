# Each crash of a program that dials left a lost task

**Found by** an independent check of clients' records, after the release.

**How it showed.** Three crashes left three lost tasks that nothing could restart, and `perch status` exited 1 until they were deleted.

**Cause.** The store lost a dialer's task as it does a listener's, though only a listener can come back.

**Fix.** A dialer's task is created with `DialerOwner`. The store deletes such a task when its host is gone, or reports that it failed.
Deleting every program's task that lacks `ListenerOwner` was rejected on paper: an absent record must not cost a listener its address.

**Still open.** It is lost as before if the crash falls within a drain's vain attempt to move it, or if a restore has dropped its owner.

**Tests.** `TestACrashLosesAListenerAndDeletesADialer`, and the script `crashed-dialer-leaves-a-lost-task`.

**Cost.** It begins with cluster version 0.6.
