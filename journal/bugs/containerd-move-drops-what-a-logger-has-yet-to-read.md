# A move dropped what a logging binary had yet to read

**Found by** a second independent test of the connectors.

**How it showed.** A containerd container wrote 1,500 lines to a slow `binary://` logger and moved. About 90 were shipped. The script is `containerd-move-drops-what-a-logger-has-yet-to-read`.

**Cause.** The shim sends its logger `SIGTERM` as it deletes the old task, and the bytes in the logger's pipes go with it.

**Fix.** The last round of files waits until those pipes are empty (`logger_binary.go`). A live move aborts once the logger has slept for 250 ms with bytes unread, and may be tried again. A cold move has stopped the container by then, so it waits for as long as the logger keeps reading.

**Options.** Only the last was built.

| Option | Result |
|---|---|
| Put off the old task's deletion until the pipes are empty | A drain would end first, and the host be switched off. A waiting `ctr run` deletes the task by itself, too. |
| Carry the bytes to the target's logger | The source's logger may be in the middle of a line, and an abort would have to put them back. |
| **Wait before the commit** | Chosen. It is the rule for conmon too. |

**What is left.** A cold move goes on if the logger reads nothing for 10 s, and what it had yet to read is lost, as at any restart. At first the move aborted there. That saved nothing, and a second independent test showed a drain restarting such a container three times: `unread-log-restarts-a-container-at-every-cold-move`. A container with a terminal may have output that its shim has yet to pass to the pipe.

**Cost.** One `open` and one `ioctl` for each pipe in the freeze. A container whose logger is always behind does not move live, and each try freezes it for 250 ms or more.

**Tests.** `TestAMoveIsRefusedUntilALoggingBinaryHasReadAll`, and the script.
