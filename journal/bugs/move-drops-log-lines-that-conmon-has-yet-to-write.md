# A move dropped the lines that conmon had yet to log

**Found by** an independent test of descriptors and files.

**How it showed.** With a slow reader of `podman attach`, or a paused conmon, some 800 lines were in neither host's log. The script is `podman-move-drops-log-lines-that-conmon-has-yet-to-write`.

**Cause.** The last round copied the log as any file, while output still lay in the container's pipe. conmon logged that later, in the file that was removed.

**Fix.** Under both engines and in cold moves, the last round of files waits until conmon sleeps in its main loop (`criu/logger.go`). The container has stopped by then, and any unread output would have woken conmon, so this covers pipes and terminals alike.
The move aborts if conmon is paused or blocked for 250 ms, or busy for 10 s.

**Not built.** To carry the unread bytes would let a container move while a slow client holds its output up. That needs a view of the pipe and the log at one instant, while conmon runs, and a new stream between the hosts.

**Cost.** One read of `/proc` in the freeze, and the time that conmon needs. A container whose attached client stays behind does not move until that client detaches, and each try freezes it for 250 ms.

**Tests.** `TestAMoveWaitsForConmonToLog`, and the script, with and without `PAUSE=1`.
