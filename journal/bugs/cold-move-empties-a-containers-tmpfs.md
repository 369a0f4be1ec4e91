# A cold move empties a container's tmpfs

**Found by** an independent test of files. It is open, and `cold-move-empties-a-containers-tmpfs` shows it. So do `aborted-cold-move-empties-a-tmpfs` and `cold-move-to-a-host-of-0-5-empties-a-tmpfs`.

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

## A second try, for aborted moves, was undone too

Commit 4eb5332d had the process that holds a Podman container through its cold move keep a mount of each tmpfs. After an abort, `perch-runc` put that file system in the new one's place.
The engine then watched the container for 2 s, and started it again with an empty tmpfs if it failed. That mended `aborted-cold-move-empties-a-tmpfs`, but an independent test of the runtimes found two new bugs:

| Script | What broke |
|---|---|
| `aborted-cold-move-ends-a-container-that-starts-slowly` | A container that failed on its old files after more than 2 s stayed stopped, and its task was deleted. |
| `aborted-cold-move-undoes-a-podman-stop` | `podman kill` within the 2 s was taken for such a failure, and the container was started again. |

The second has a cure, but no length of trial cures the first. The wrong guess was that a container which cannot use its old files says so at once. Both scripts hold again without the commit.

## A third try, with a trial that never ends, failed as well

It was the second try, but the watch went on in the background for good, so that a container which failed at any later time was started again with an empty tmpfs. It was built and played, and never merged.

| Script | Result |
|---|---|
| `aborted-cold-move-empties-a-tmpfs` | It held: the container had its file. |
| `aborted-cold-move-ends-a-container-that-starts-slowly` | It held: the container failed once, and then ran. |
| `aborted-cold-move-hangs-a-container-on-its-old-lock`, which is new | **It failed.** The entry point waits for its lock and never exits, so the container ran and never served. |

So the wrong guess was not the trial's length, but that a container which cannot use its old files says so at all. Such a watch would also run a job a second time if that failed months later.

## Why no rule can work

Take two containers that each have a directory `lock` in a tmpfs when they stop. One's entry point runs `mkdir lock` and exits if that fails, at any later time. The other reads its saved work from there.
Their files, settings and histories can be the same, so any rule treats them alike. It either ends the first, which survives every restart today, or empties the second. To try one way and then the other needs a sign of failure, and the third try met a container that gives none.

That leaves these ways out, which were rejected on paper:

- Refuse a cold move while a tmpfs has a file. Pid files and sockets in `/run` and `/tmp` are ordinary, and a cold move is a drain's last resort.
- Save the files on disk beside the container. It would still not have them, and secrets are put in a tmpfs to keep them off the disk.
- Keep the old tmpfs mounted on the host. The container would still not have its files, and they would take its pod's or its host's memory while it fills a new one.

Only the container's owner knows which kind it is, and can say so with a volume or with `perch.example/cold=forbid`.
