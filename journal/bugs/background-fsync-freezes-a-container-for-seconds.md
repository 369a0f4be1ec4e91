# One thread's fsync froze its whole task for seconds

**Found by** an independent test of the system's limits.

**How it showed.** One thread of a server was in an `fsync` of 4 s, and its clients waited for 3.9 s, even under `--max-stall 300ms`: `background-fsync-freezes-a-container-for-seconds` and `max-stall-waits-for-an-fsync`.

**Cause.** CRIU's brake stopped every thread that it could, and waited 10 s for the last. An abort did not end that wait.

**Fix.** Under both engines such a thread is [parked before the freeze](../slow-stops.md). If one begins its call later, the brake gives up after 1 s, or when the move is aborted, and continues the others without waiting for it.

**Cost.** See [slow-stops](../slow-stops.md#costs).

**Tests.** The scripts, also with `PERCH_ENGINE=criu`, and those of `internal/linux/trace/parking_amd64_test.go`. `TestABrakeKeepsNoThreadWaitingForADisk` covers the late call.
