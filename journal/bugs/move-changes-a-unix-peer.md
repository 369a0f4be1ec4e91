# `SO_PEERCRED` named root after a move

**Found by** an independent test of memory (`criu-move-makes-a-unix-peer-root`, and then `criu-move-changes-a-socket-pairs-peer`).

**Cause.** Linux notes who calls `socketpair`, `connect` or `listen`. CRIU makes those calls as root, in any process that has the socket, and no call changes a connection's note.

**Fix.** The source sends whom each socket names. Where the copy names another, the connection is made again by the stopped process itself, which takes that user for the call if it may.
Its data, options, shutdown, `O_ASYNC` and epoll watches go over to the new ends. A listener only listens again. If the process has ended or cannot take the user, a thread of the supervisor's does.
The refusal of a connection from another user is gone.

**What failed.** At first the supervisor's thread stood in whenever the process had another user by now, and the first script showed the wrong process. A connection that had not been accepted looked like one whose other end was closed; a reading found that.

**Tests.** `TestStateIsCarried` (`socket_pairs`, `unix_clients`, `ended_client`, and the guard `waiting_client`), and both scripts. Tasks that are not root's cannot move on the test machine, so only changes of the effective user were run.

**Cost.** A visit to each holder of such a connection, in the freeze. An earlier release as the target ignores the new field, so a connection from another user comes with a stream at which that fails. Another user's connection that has yet to be accepted ends the freeze.

**A process that has ended.** We first wrote that this could not be cured, since the note holds a process and not its number. That was wrong: the note keeps the number after the process has gone, so any process that has that number for a moment will do.
The source reads it from the kernel, since `SO_PEERCRED` gives it only in the reader's PID namespace. The target makes a process with that number and those credentials, has it make the calls, and ends it.
Only `clone3` chooses a number, and Go cannot call that, so a program that is stopped before its first instruction does. A fork of the mover itself would copy its page tables.
Each such process costs 2.9 ms of the freeze (`BenchmarkImpersonate`). The tests are `TestAUnixConnectionStillNamesAProcessThatHasEnded`, the row `ended_makers`, and `holds-containers-unix-connections-keep-their-names`.

**A maker that has given up its user.** Linux notes the calling thread's process and credentials together, and once CRIU has finished no thread of such a process can have them. A refusal would pin every server that listens as root and then drops it.
The first idea was to act inside CRIU's restore, before that drops credentials. By reading, CRIU already traces a container's first process by then, so it was not built.
The target now edits the image, so that the first thread has the lost user as its *saved* one, and takes that back before the task runs (`savedids.go`). The source only plans it: a target of 0.6 would leave the process with root.
The first try failed with `EPERM`, since `prlimit` on a process whose ids differ needs `CAP_SYS_RESOURCE`. Without that capability such a process is lent no spare descriptors. The test's maker is root and has given up user 1234; the reverse needs that capability, and has not run.

**What is left** (`unix-peer-that-has-ended-becomes-another`, `TestAUnixConnectionStillNamesAProcessThatHasGivenUpTwoUsers`). The user and group are right, but another process is named in these cases.
A thread has one saved user, so a second lost user is not lent. Nor is root lent to a process that has kept capabilities, which Linux would clear as it was taken back, nor any to one whose own ids differ. And no process can be made with an id that a thread has since been given.

**An attempt at the name, which was undone.** 2b2ad582 made each connection through the restored listener, whose backlog was one connection meanwhile. That kept the name wherever the listener was open and free.
It cost one more visit for each connection, and five for one within a process, which had needed none. A task with 3,000 of those, which had moved in 2.7 s, [could no longer move](many-unix-connections-lengthen-the-freeze.md), which is worse than a lost name.
The extra visit gives the listener its backlog and credentials back, so it cannot just be left out. Try again once visits are made for each process, and not for each connection.
That has since [been done](unix-connection-loses-its-listeners-name.md).
