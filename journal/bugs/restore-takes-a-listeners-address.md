# After a restore, a Go server could never get its address back

**Found by** an independent test of the clients.

**How it showed.** A listener that was created or restarted since the backup ran through the restore. After its next crash, `ListenAgain` was denied for good.

**Cause.** A host may restart only a listener that the store has as its own. The census kept that record only from the backup, and only for a task that had not changed.

**Fix.** Every program that a census maps to a host is that host's, since an account does not say which of them listen. A listener of the backup stays its host's if it is lost.

**Tests.** `TestAListenerKeepsItsMachineThroughACensus`, and the script `restore-takes-a-listeners-address`.

**Cost.** Dialers that ran through a census count towards their host's 16,384 owned tasks.

**Left.** If the backup lacks a listener and no host reports it, nothing says whose it was or that it was a listener.
