# A moved container belongs to the target's runtime

## The problem

Release 0.4 moved a Podman container behind Podman's back. It packed the writable layer with tar, mounted a private overlay among the target's logs, and ran the result as a runc container.
On machines with their own disks, drains that exited 0 then lost data: `podman image prune` emptied the container, a log cleaner deleted its files, `--restart always` started a second copy on the source,
and a pod's other containers stayed behind with no network. `exec` failed, and containerd's containers did not move. All had one cause: two runtimes held wrong records.

## Where the container is created

| Option | Result |
|---|---|
| Keep the private overlay, and guard each case | Not built. Every command of every runtime is another case. |
| Let the runtime create and restore it in the freeze | Not built. A whole Podman move takes 1.2 to 2 s, of which the client waits about 0.23 s, so most of the rest would join the freeze. |
| `runc restore` blocks until the images come | Not built. The runtime would get the true process id. But Podman holds the container's lock meanwhile, so `podman ps` hangs and a sidecar cannot be made, and it gives up after 240 s. |
| **A stand-in holds its place** | Kept. The runtime does all its work before the freeze, for any number of containers. kubelet can use it too. |

The price is that the runtime knows the wrong process id. `podman stats` reads that process's cgroup, `podman cp` enters its mounts, and `--pid container:` its PID namespace.
We first relied on `podman ps --sync`, which takes the id from `runc state`. Podman 4 does that, and later ones do not. So the stand-in's first thread joins the container's namespaces, and has an empty root until then.
Where Podman keeps the wrong id, the stand-in also joins the container's cgroups between moves; its few threads then count against `--pids-limit`. The wrapper rewrites a path to its PID namespace.

## Copying Podman's record

| Option | Result |
|---|---|
| Repeat `CreateCommand` | It names files and variables of the source, and a container made through the API has none. |
| Rebuild flags from `podman inspect` | Each setting that we miss is lost in silence. Kept for pods alone, which have no export. The target compares both pods' `inspect`, and refuses a difference. |
| **Podman's own checkpoint archive, with nothing in it but the record** | Kept. The id, name and every setting last. Without the wrapper, the restore fails and starts nothing. |

Podman refuses to export a sidecar, but writes the record before it calls runc. So the wrapper refuses the dump, and we take that file.
A restore would make the finished OCI configuration the container's template, so we send the template and the finished one apart.
We guessed that an anonymous volume stays anonymous. It does not unless the record says so, and one that an aborted try left then blocked every later one.

## Crashes

The target's record is on disk before any file has come, and after a power cut a restart policy would start it empty. So each side syncs a note first, and the wrapper and the network plugins obey it.
The end of a move only marks the note in `/run`, so no sync falls in the freeze. A `podman` command inherits the task's lock, so an agent's successor cannot clear up while an orphan is still creating.

A copy is deleted only when the move's outcome is known, or the store has the same epoch running elsewhere. We expected the store to say where a lost task had been, but it keeps no locator for one,
and hosts may not read history. Such a copy stays, held back, for the operator.

The soak found six bugs that no scripted crash had:

- An abort lifted the note while `podman checkpoint` was still starting. The wrapper then let a real dump through, whose network lock left a firewall table, and the task never moved again.
- A failed restore was reported as a loss, so the target kept its copy of a bind mount, and refused it as another's on the next try.
- A check whose supervisor was killed left a plain file at its socket's path.
- A stand-in listed no process, so a containerd that restarted took its task for a leak, and killed the container as it arrived.
- A runc that was killed in a restore left the container's root mounted in its state, where `runc delete` removes files. It now restores with mounts of its own.
- After an agent was killed in a call, containerd said that the task was both missing and there. We now ask it to delete a task that it cannot find.

A cold move first used `podman stop`. The container then counted as exited while its files were still being copied, and `podman container prune` deleted them.
Now we signal it ourselves, and the wrapper's `delete` waits for the end of the move.
That only delayed a prune: after an abort it raced our `podman start`, and could win. Making `delete` fail does not help, since Podman removes the container all the same.
A dependent container would itself be pruned. But Podman refuses to remove or unmount a container with a live exec session, and `start` drops old sessions under the lock that a prune takes.
So the move opens a session first, and the wrapper answers it with a process outside the container.

## runc and CRIU

- `cgroup-root PATH` moved the container in every hierarchy, and failed on a hybrid kernel. `cgroup-root :PATH` names version 2 alone.
- Under version 1 a restored container read its runtime's limits, since runc binds the cgroups that runc is in. CRIU takes the last `external` that it is given, so our settings override runc's.
- In a hierarchy that runc does not manage, CRIU dumped the whole machine's cgroups, and failed when one went. We name the ones to dump.
- `cgroup-yard`, with links to the machine's mounts, keeps CRIU from mounting cgroup2 and so clearing `nsdelegate`.
- A pause that catches a child between `vfork` and `exec` made CRIU wait 10 s. `kcmp` shows the shared memory, and we pause again.
- No reading of a file's times tells `chmod` from `cp -p`. The wrapper keeps a copy of `config.json`, and without it any touch is refused.
- CVE-2026-119101 needs a link to a name with `]:` in it. We look for that on the target, once the files are final, so any runc will do.

containerd's client adds 11 MB to the unstripped binary's 47, and about 2 ms to its start.
