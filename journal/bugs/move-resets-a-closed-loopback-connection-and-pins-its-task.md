# A move reset a closed connection over loopback, and so pinned its task

**Found by** an independent test of descriptors.

**How it showed.** A pool had an idle connection to its own container's server, which had closed its end. After a move the socket had an error, and every later move aborted for that (`move-resets-a-closed-loopback-connection-and-pins-its-task`).

**Cause.** The closed end has no descriptor, and stays behind. The restored end acknowledged its FIN, and the target's kernel answered with a reset. It did so twice over: the end of the hold on loopback provokes an acknowledgement from every socket, and the kernel sends a delayed one by itself.
A standby refused any connection over loopback that was not open, and CRIU carries no pending error.

| Option | Verdict |
|---|---|
| Make the closed end again | Not built. It would hold its port for another minute, against a listener without `SO_REUSEADDR`. |
| Flush the delayed acknowledgement by `TCP_QUICKACK` | Linux does that only while the socket has nothing unread, which the FIN is. |
| **Have the acknowledgement sent while its answer can do no harm** | Chosen. |

**Fix.** Under CRIU, an end whose other end has gone is provoked while the hold still drops its packets, and is left alone afterwards. That also spares it at a source whose move aborts.
A standby now carries such an end. It gives the FIN twice, which is acknowledged at once, while a filter drops resets. It also carries one that has been reset, so no pending error pins the task.

**Cost.** Under CRIU, one more listing of the namespace's sockets, for a task that has connections over loopback. CRIU still refuses a pending error, as on any connection.

**Tests.** `TestEachDescriptorIsCarriedOrRefused/ended-own-connections`, `TestWhatAMoveHasReplacedMovesAgain/lone_end`, and the script.
