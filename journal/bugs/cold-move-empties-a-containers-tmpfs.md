# A cold move empties a container's tmpfs

**Found by** an independent test of files. It is open, and `cold-move-empties-a-containers-tmpfs` shows it. `aborted-cold-move-empties-a-tmpfs` showed it for a move that aborts, which is [fixed under Podman](#an-aborted-move).

**How it shows.** The container loses its files in tmpfs mounts and `/dev/shm`, and its edit of `/etc/hosts`.

**Cause.** The runtime unmounts those at the stop, and makes them anew at the start.

**What was tried.** The source held a detached mount of each tmpfs through the stop. The target copied what had come into the new container's, between `runc create` and `runc start`.
Sockets were left out, `/run` and `/dev` started afresh, and a target of 0.5 was refused. Two independent tests then found these:

| Script | How it showed | What mended it |
|---|---|---|
| `cold-move-needs-a-tmpfs-twice-on-the-target` | The move aborted for memory, after the stop. | Freeing each block as it was copied. For 450 MiB, the peak was then 507 MiB. |
| `cold-move-overfills-a-tmpfs-with-its-images-files`, `images-copy-in-a-tmpfs-aborts-a-cold-move` | It aborted, since the image's files left no room. | Removing those first. Only the first script was played with that. |
| `cold-move-keeps-the-old-hosts-address-in-etc-hosts` | `host.containers.internal` was the source. | Taking that line from the new file |
| `cold-move-to-0-5-drops-what-the-stop-saves` | The refusal missed files that the stop wrote. | Nothing was tried. |
| `cold-move-ends-a-container-that-needs-an-empty-tmpfs`, `cold-move-keeps-a-stale-lock-in-a-tmpfs` | An entry point's `mkfifo` or `mkdir` failed, and the container ended. | Nothing |

**Why it was undone.** One container needs a name kept that another needs gone, and nothing in the files tells which. Every container has started with an empty tmpfs, and none with a used one.
To end a healthy container is worse than to give it what a restart does. To drop pipes would mend `mkfifo`, but not `mkdir` or `O_EXCL`.

## An aborted move

Nothing in the files tells whether a container can start with them, but the container does. So it is tried with them, and starts without them only if it fails.

**Fix.** The process that holds a Podman container through its cold move also keeps a mount of each tmpfs. It outlives the agent. If the move aborts, `perch-runc` puts that very file system in the new one's place, between `runc create` and `runc start`.
Nothing is copied, so the faults of memory and room in the table cannot arise. Sockets and named pipes are removed, and a tmpfs in which no file has contents is not given back.
The engine then watches such a container for 2 s. If it exits with a failure, it is started again, with an empty tmpfs.

**Cost.** Such an abort takes 2 s longer, in which the container has no network. One that fails on its old files later than that stays stopped, unless it has a restart policy. The kept pages no longer count against the container's memory limit.

**Tests.** `aborted-cold-move-empties-a-tmpfs`, `holds-aborted-cold-move-starts-what-needs-an-empty-tmpfs` and `TestATmpfsWithDataOutlastsItsContainer`.

## What remains

| Case | Why, or what is left to try |
|---|---|
| A cold move that commits | The undone copy, with this trial after it. The source has released the task by then, so a late failure would end it at every such move, and not only at an abort. |
| An abort under containerd, or runc alone | Neither has the holding process. containerd's client may also delete a container that fails its trial, and its writable layer with it. A stand-in would have to hide that exit. |
| `/dev/shm` and `/etc/hosts` | They are binds of the runtime's own files, which a later live move reads by their paths. They need a copy. |
| A tmpfs that has another mount, or the working directory, in it | Those would stay in the tmpfs that is replaced. |
| A tmpfs under `/run` or `/dev` | Programs count on those to start empty. |
