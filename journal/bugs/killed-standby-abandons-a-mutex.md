# A standby that was made afresh abandoned a robust mutex

**Found by** an independent test of containers' memory.

**How it showed.** A worker's second thread held a robust mutex in anonymous shared memory, and the worker's parent ended during the copy. After the move another process got the lock, with `EOWNERDEAD`, while its owner lived (`move-abandons-the-robust-mutex-of-an-orphan`).

**Cause.** A child that has a new parent gets a new standby, and the old one is killed. Linux then marked the mutex in the target's shared memory. The source's page had not changed, so no round sent it again.
A standby's lists were emptied before a kill only in the freeze, since [shared files](move-abandons-a-robust-mutex.md) are not mapped earlier. Shared memory is.

**Fix.** The lists are emptied before every kill. Before the freeze, a head that lies in shared memory is left alone, since other standbys have that memory too, and the freeze refuses such a thread.

**What it costs.** One write for each thread of a standby that is killed.

**Tests.** `TestAStandbyThatIsMadeAfreshAbandonsNoMutex`, and the script.
