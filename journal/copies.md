# A copy of a task is a token and an open namespace

## The problem

Movers knew a copy by its address, a namespace's path and a container's id. Runtimes reuse all three. Each report of a `discard` that ended the wrong container
had added a rule: a lock, a list of debts, a search of every record for a successor. Eight bugs were still open. With 150 discards owed to a mover that was down, the rules took half a core.

## What was chosen

- A step gets a random token and an open descriptor. The agent opens the namespace for each step and checks its cookie, so it keeps no descriptor that a crash could lose.
- The agent kills what lives in a given-up namespace. So `discard` is given once, and the debts and the lock are gone.
- An ADD that a step makes quotes its token. A move program's children inherit it, so those needed no change.
- An ADD that borrows an address names the epoch, belongs to an open move, or asks the store.

## Options

| Question | Tried or weighed | Outcome |
|---|---|---|
| How a program gets the namespace | An inherited descriptor | It would leak into the processes that `restore` starts, and keep the namespace alive. `/proc/AGENT/fd/N` does not. |
| Kill first, or `discard` first | Kill first | A restart policy would reuse the id at once, and an older mover would then end the new container. |
| The container's id in `discard` | Only while a process lives there | It costs a walk of `/proc`, and starves a mover whose checkpoint ends the processes. It now comes while the runtime keeps the namespace. |
| Killing a container's cgroup | Not built | Nothing says which cgroup is a container's alone. Its first process lives in the namespace, and takes its PID namespace along. The agent only thaws a v1 freezer whose members it has all killed. |
| `check` for move programs | Not built | An older program may take any unknown verb for `discard`. |
| A DEL in mid-move always deletes | Narrowed | A DEL in the freeze makes way for the target. If that move aborts, deleting would hide a loss, so it is still reported. |
| A mover fails `checkpoint` and `resume` | Lose the task | That would kill healthy tasks under a mover that merely cannot handle them. It is `stuck` instead: in the host's record, and in the leader's memory, with no new log entry. |

One rule by address stays: no `discard` is given while a later copy has the address, since a mover of the first protocol would end that one.

## Programs under `perch run`

A limit on file locks used to mark a program's processes, and any of them could reset it. Each program now has a PID namespace, which replaces that mark, the hunt for orphans and a Landlock domain.

Its price was that a pid file would name a stranger on the machine, whom logrotate would then signal as root. Giving steps a pidfd would have helped only movers.
`clone3` can ask for one id in both namespaces, so the first process does that. Its children's ids still differ.

A program is `nobody` by default. Root cannot be kept from copies of the keys: without capabilities it still owns them, and `/etc`.
An id-mapped view of every mount might do it, but NFS and overlay roots cannot be mapped, and it was not built.
So where CRIU lacks `CAP_SYS_RESOURCE`, a program that is to move stays root, with a warning.

## `podman network reload`

It is a DEL and an ADD, and nothing in the DEL says so. But a stopped container has no processes. So the DEL of an occupied namespace puts the deletion off
until that is empty, or for 30 s, and an ADD of the same namespace takes the task back.
