# Movers

A move program is started three times inside the freeze, and makes the target's namespace there. A prototype drained 250
tasks of 5 connections at 100 a second, on 8 cores, three times each way:

| | stop to thaw, median ms | stall p99, ms |
|---|---|---|
| Everything inside the freeze | | 449, 483, 825 |
| Namespace and process made ahead | 43, 21, 51 | 158, 74, 154 |
| And the device opened ahead, and no program started | 3.8, 4.9, 3.8 | 5.6, 14.5, 11.0 |

So a mover stays resident, and has a step before the freeze at each end. The benchmark's freeze is 3.4 ms at the median.

## The protocol

| option | why not |
|---|---|
| HTTP over the socket | Cancelling closes the connection, so the agent cannot wait for the step to undo itself. |
| The mover calls the agent | One mover serves many agents, and would have to find them. |
| State in frames on the connection | A mover that is not reading would not see a cancel. A pipe can also be handed to CRIU. |

Each step is one `SOCK_SEQPACKET` connection with a pipe. The mover's side orders a task's steps, since only it outlives
an agent. A dead agent's request can be read after its successor's, so a step whose caller has gone never begins.

The preface came from the load: skewed traffic gives the hottest task 1,700 sockets. With 1,000, a dump took 20 µs a
socket and a restore 25 µs, spread evenly over some 25 system calls each, so there was little to tune. Checking that a
socket has not changed takes 2 µs. The agent's own share was 2.7 ms (`go test ./internal/task/luggage -bench Freeze`).

## Endings

The keeper forgets a task before its mover has heard, so the runtime saves a note before a move's first step, with the
variables, and removes it after `resume` or `discard`. That write is outside the freeze. A note that no task claims at
the next start is a `discard` that is owed.

A failed `resume` loses the task, which destroys the only copy. But a mover that cannot handle a task at all fails both
`checkpoint` and `resume`, and has stopped nothing. So a failure counts only if the checkpoint succeeded, was cancelled,
is unknown after a crash, or has [left a process stopped](bugs/failed-resume-was-only-logged.md).

A program used to be killed when its agent stopped, and a killed CRIU leaves sockets in repair mode. Now only its first
process is told, so a script's `criu` finishes. To wait for it across a restart, a lock on an inherited descriptor was
the first idea; restored programs would inherit that and hold it for ever. The process group is recorded instead. The
program's standard error is a memory file, since a broken pipe would kill it in the middle of undoing.

## An open device outranks any record

Four faults had one cause: the agent took a missing or unreadable file for the absence of a namespace, and acted on it.

- Detaching is now a request of its own. A record that merely goes is written again.
- A namespace that cannot be opened is looked for among the processes, and otherwise kept.
- Before registering afresh, the agent reads each process's addresses from `/proc` and asks the store whose they are.
  A boot id in the store would do the same for less, but would make an operator step in even when no process lives.
- The state is written to reserved room and swapped in with `RENAME_EXCHANGE`, so a full directory does not stop it.

## A killed ADD

Of 40 killed ADDs, 24 left a task that nothing could find. Repeating the request from DEL works only while the store
remembers its id. An owner in the store's table would cost each of two million tasks. Instead the task's argument names
a file that the ADD wrote first. The agent renames that file, DEL removes it, and whichever fails deletes the task.
After a reboot the files are gone, and those tasks are listed as lost until a scheduler deletes them.
