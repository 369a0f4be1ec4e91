# A CRIU move dropped events, senders' names and signing keys in silence

**Found by** an independent test of the clients and connectors.

**How it showed.** Each of these moves committed:

| The program had | Afterwards | Script |
|---|---|---|
| An unread inotify event | It got neither the event nor an overflow. | `criu-move-drops-inotify-events` |
| An unread Unix datagram from a named sender | The datagram had no sender to answer. | `criu-move-drops-a-unix-datagrams-sender` |
| Half a UDP datagram, written with `MSG_MORE` | The peer got the second half alone. | |
| A listener with a TCP-MD5 key | It let in a client with none. | `criu-move-drops-tcp-md5-keys` |

**Cause.** CRIU's images omit these, and the supervisor's look at the frozen descriptors did not cover them.

**Fix.** That look now aborts the move for each, with the reason. It also covers fanotify and TCP-AO, which were not run; the kernel at hand lacks the second.

**Tests.** `TestUnreadEventsOfFilesAreRefused`, `TestAUnixDatagramIsRefusedIfItsSenderHasAName`, `TestAHalfWrittenDatagramIsRefused` and `TestASocketThatSignsIsRefused` fail without the fix.

**Cost.** Such a program moves only once it has read, sent or closed. Each TCP socket takes one more call in the freeze, and the namespace's sockets are listed if one has memory for options.

**What failed.** The list first showed no MD5 key: the kernel adds them only if it is also asked for `INET_DIAG_INFO`.

The look came after the dump, which opens each of the task's files to read its build id. So a program that watched its own open file for `IN_OPEN` could never move, as an independent test of the fix showed.
Events cannot be peeked at, so a watch whose mask has opens or reads is now checked just before the dump, and misses what follows. That takes one more listing of the descriptors.
`TestAWatchThatSeesTheDumpIsCheckedBeforeIt` and `TestCRIUMovesAProgramThatWatchesItsOpenFile` guard it. Turning off the check of build ids was not chosen, since it keeps a program from being restored on another binary.

**Left.** A move also drops a program's keyrings (`criu-move-drops-kernel-keys`) and its own Landlock sandbox (`criu-move-lifts-a-landlock-sandbox`). [A cure](criu-dropped-keys-and-sandboxes.md) was built and undone.
`/proc` shows neither for a given process: `/proc/keys` lists a user's keyrings on the whole machine, and not who holds them. Asking would mean running system calls inside each frozen thread with `ptrace`, as CRIU does for other state.
Denying movable programs Landlock by seccomp would leave those that sandbox themselves where they can unconfined from the start.
