# A restore displaced a socket that was bound meanwhile

**Found by** a reading of the journal, as what [an earlier fix](criu-took-anothers-unix-socket.md) had left.

**How it showed.** A service bound a Unix path just after the target had found it free. The arriving task took the path, and the service's clients (`restore-displaces-a-socket`).

**Cause.** CRIU removes whatever socket is at a listener's path, some milliseconds after that look.

| Option | Verdict |
|---|---|
| Hold the path with another file until CRIU binds | The service's own bind would fail, or it would remove that file first. |
| Bind under another name, and rename | `getsockname` would give the other name. |
| **Mark the listener as external in CRIU's image** | Chosen. CRIU then removes nothing (`unlink_sk`), and restores it as usual. Its bind fails if the path is taken, and the move aborts. |

**Fix.** That, for each listener whose path others can reach. The target itself removes the unused file that its first look has found there.

The first try ended with nothing at the path. Two steps of the abort took any socket there for the restore's own:

- The claim put back the file that it had set aside. It now leaves a socket that is in use, though the task's network namespace has none of that name.
- The undoing of the task's files removed the socket. It now leaves one that stays in use for 2 s, which the killed copy's does not.

**A wrong guess.** The script then still failed in 12 of 32 crowded runs, which was put down to a race in the removal. A watch on the directory showed no removal. The service had come too late and failed to bind, and the script had found the word "bound" in its traceback. It now calls that a failed set-up.

A datagram socket is now marked in the same way, if nothing in the task is connected to it and it has no unread message (`restore-displaces-a-datagram-socket`).

**Cost.** Two more passes over CRIU's image of files, for a task with such a listener.

**What is left.** CRIU still frees the path of any other datagram socket, and of a listener that is renamed, has a relative name, or has a client waiting.
CRIU's source shows why the mark cannot serve a socket with a client or a queue: it refuses to connect to an external socket, and restores no queue for one. Left to try: have CRIU restore those without a name, and bind them afterwards.
A service that replaces an unused file within the microseconds between the target's look and its removal is displaced too.

**Tests.** Both scripts, and `holds-datagram-sockets-through-criu`. `restore-displaces-a-datagram-socket-with-a-client` is expected to fail.
