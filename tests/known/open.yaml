# The bugs that are still open, worst first within each kind. A bug leaves this list when its fix is merged.
# After a change, `go test ./tests/known -update` rewrites the known issues of README.md, so links are relative to that.
#
#   - name: plain-words
#     kind: lost data                  # or: wrong answer, crash or hang, hole, other promise
#     text: The trigger, what happens, and any way round.
#     scripts: [script]
#     tests:                           # exact Go tests, which call known.Fails with this name
#       - {package: internal/store, name: TestSomething}
bugs:
  - name: drain-gives-sqlite-two-writers
    kind: lost data
    text: >-
      Two processes of a task write to SQLite in WAL mode. After a drain both are in a write transaction at once, and a committed row is gone.
    scripts: [drain-gives-sqlite-two-writers]
  - name: drain-loses-mapped-writes-in-a-layer
    kind: lost data
    text: >-
      A container fills log segments in its layer through mappings, and syncs each. After a drain one saved segment has 46 of its 64 records.
    scripts: [drain-loses-mapped-writes-in-a-layer]
  - name: cold-move-loses-mapped-writes-in-a-layer
    kind: lost data
    text: >-
      At SIGTERM a container writes its last state through a mapping, syncs it and exits. It starts on the target from the state before.
    scripts: [cold-move-loses-mapped-writes-in-a-layer]
  - name: cold-move-loses-a-daemons-mapped-writes
    kind: lost data
    text: >-
      A start script's daemon syncs its last state to a mapped file in the volume. After `drain --allow-cold` it starts from an older one.
    scripts: [cold-move-loses-a-daemons-mapped-writes]
  - name: move-loses-an-execs-mapped-writes
    kind: lost data
    text: >-
      A job under `podman exec` syncs its result to a mapped file in a volume, and exits while memory is being copied. The moved container has an older state of the file.
    scripts: [move-loses-an-execs-mapped-writes]
  - name: move-loses-a-write-after-a-metadata-copy
    kind: lost data
    text: >-
      With `metacopy=on`, a container changes the mode of a file of its image, and writes and syncs it during the move. On the target it reads the image's bytes.
    scripts: [move-loses-a-write-after-a-metadata-copy]
  - name: drain-joins-two-programs-volumes
    kind: lost data
    text: >-
      A redis that has saved is drained to a host whose own redis has the same `--volume`, still empty. The second's next save overwrites the first's snapshot.
    scripts: [drain-joins-two-programs-volumes]
  - name: drain-joins-two-containers-directories
    kind: lost data
    text: >-
      One drain takes two containers with the same empty bind path from two hosts to one. They then share the directory, and one reads what the other saved.
    scripts: [drain-joins-two-containers-directories]
  - name: same-path-mount-joins-two-containers
    kind: lost data
    text: >-
      With `-v /var/lib/app:/var/lib/app`, a container is drained into the directory of one that runs on the target and has an equal first state. Each then overwrites the other's. Mounted at `/data`, it is refused.
    scripts: [same-path-mount-joins-two-containers]
  - name: move-joins-a-program-and-a-container
    kind: lost data
    text: >-
      A program moves into an empty directory that a running container of the target mounts, or a container into a program's empty volume. The resident's next save overwrites the newcomer's state.
    scripts: [move-joins-a-program-and-a-container]
  - name: move-puts-a-volume-inside-anothers
    kind: lost data
    text: >-
      A container's `/var/lib/data/orders` is made inside the `/var/lib/data` that an unrelated container of the target mounts. That one sees the files, and deletes them when it empties its own directory.
    scripts: [move-puts-a-volume-inside-anothers]
  - name: move-fills-a-stopped-containers-parent-mount
    kind: lost data
    text: >-
      The same happens below a directory that a stopped container of the target mounts. At its next start that job deletes the newcomer's files.
    scripts: [move-fills-a-stopped-containers-parent-mount]
  - name: task-started-in-mid-move-takes-the-arriving-volume
    kind: lost data
    text: >-
      While a program is being copied, another is started on the target with the same `--volume`, and saves its state. The move commits, and the first reads the second's state as its own.
    scripts: [task-started-in-mid-move-takes-the-arriving-volume]
  - name: move-back-overwrites-a-file-that-was-only-read
    kind: lost data
    text: >-
      A program once read a file that both hosts have. It moves to b, b's own file is edited, and it moves back: a's own file is replaced by b's.
    scripts: [move-back-overwrites-a-file-that-was-only-read]
  - name: move-deletes-anothers-file-of-a-name-once-used
    kind: lost data
    text: >-
      A program made and removed `/tmp/export.csv`, and a job of the host later saves a file of that name. The program's move takes the job's file to the target, and deletes it on the source.
    scripts: [move-deletes-anothers-file-of-a-name-once-used]
  - name: equal-copy-loses-links-and-acls
    kind: lost data
    text: >-
      The target has a plain copy of a volume. After the move the hard links are parted, the time and the ACL are gone, and the group has gained the ACL's mask.
    scripts: [equal-copy-loses-links-and-acls]
  - name: move-drops-a-new-home-directory
    kind: lost data
    text: >-
      A program makes an empty `/home/alice`, and a `/home/bob` with an ACL. After the move the first is gone, and the second has lost its ACL and is open to its group.
    scripts: [move-drops-a-new-home-directory]
  - name: move-drops-pycache-from-a-volume
    kind: lost data
    text: >-
      Every file or directory called `__pycache__` in a program's volume is left behind with all that it holds, as in a store of users' uploads.
    scripts: [move-drops-pycache-from-a-volume]
  - name: link-in-a-volume-leaves-its-files-behind
    kind: lost data
    text: >-
      A volume has links to `/mnt`, to `/var/cache/db` and to one file elsewhere, with tables yet to be opened. The move commits, and the program can read none of the three.
    scripts: [link-in-a-volume-leaves-its-files-behind]
  - name: undeclared-directory-stays-behind
    kind: lost data
    text: >-
      A program has only looked a file up, in an undeclared directory. After a move it reads the target's file of that name.
    scripts: [undeclared-directory-stays-behind]
  - name: pod-move-empties-an-images-volume
    kind: lost data
    text: >-
      A pod whose image declares `VOLUME /data` moves, and `/data` is empty afterwards; a redis lost its saved dump. If a file there is open, the move instead aborts in the restore.
    scripts: [pod-move-empties-an-images-volume]
  - name: moved-pods-probe-gets-another-environment
    kind: lost data
    text: >-
      After a move, exec probes get the twin's environment: another `POD_NAME`, and a Secret's present value. Two healthy pods failed their liveness probes seconds after moving, and were restarted with empty memory.
    scripts: [moved-pods-probe-gets-another-environment]
  - name: pod-move-deletes-what-the-pod-owns
    kind: lost data
    text: >-
      A pod that is the owner of a ConfigMap and a worker pod moves. The garbage collector deletes both, while the pod runs on under its name.
    scripts: [pod-move-deletes-what-the-pod-owns]
  - name: podmove-cancelled-before-the-copy-deletes-the-pod
    kind: lost data
    text: >-
      The PodMove of a StatefulSet's pod is deleted while that waits for its turn. The pod is deleted, and an empty one replaces it.
    scripts: [podmove-cancelled-before-the-copy-deletes-the-pod]
  - name: cancel-between-hops-deletes-the-pod
    kind: lost data
    text: >-
      `kubectl delete podmoves --all` between two hops kills a StatefulSet's running pod.
    scripts: [cancel-between-hops-deletes-the-pod]
  - name: orphaned-statefulset-loses-its-moved-pod
    kind: lost data
    text: >-
      A StatefulSet is deleted with `--cascade=orphan` and created again while its pod is between hops. After the second hop the pod is deleted, and an empty one replaces it.
    scripts: [orphaned-statefulset-loses-its-moved-pod]
  - name: pod-that-ends-between-hops-is-deleted
    kind: lost data
    text: >-
      A pod with no owner exits 0 between its hops. Its record, exit status and log are deleted, and the PodMove says `Failed`.
    scripts: [pod-that-ends-between-hops-is-deleted]
  - name: podman-move-kills-a-late-sidecar
    kind: lost data
    text: >-
      A sidecar, or with POD=1 a pod's new container, starts while files are copied ahead. The move commits without it, and it is killed on the source. Without a pod, the moved container also stays listed there.
    scripts: [podman-move-kills-a-late-sidecar]
  - name: containerd-delete-cuts-off-a-later-container
    kind: lost data
    text: >-
      After a move, a successor is started in the task's namespace and the old container is deleted. The task is deleted under the successor, which is cut off for good.
    scripts: [containerd-delete-cuts-off-a-later-container]
  - name: podman-cold-move-to-a-smaller-host-loses-the-task
    kind: lost data
    text: >-
      A container whose `--cpuset-cpus` the target lacks is moved cold. It is stopped, cannot start, and its task is lost, though the source keeps a checkpoint. A live move aborts harmlessly.
    scripts: [podman-cold-move-to-a-smaller-host-loses-the-task]
  - name: runc-cold-move-onto-a-namesake-loses-the-task
    kind: lost data
    text: >-
      A runc container is moved cold to a host whose runc has that id. Its task is lost, though the source keeps a checkpoint. A live move aborts harmlessly.
    scripts: [runc-cold-move-onto-a-namesake-loses-the-task]
  - name: podman-move-drops-the-hosts-system-v
    kind: lost data
    text: >-
      A container with `--ipc host` makes a System V segment and a semaphore. The live move commits, and both are gone.
    scripts: [podman-move-drops-the-hosts-system-v]
  - name: move-splits-a-deleted-file-that-two-containers-share
    kind: lost data
    text: >-
      Two containers of a pod hold one unlinked file of `/dev/shm`. After the move each has its own, and one's writes never reach the other. Some tries abort first.
    scripts: [move-splits-a-deleted-file-that-two-containers-share]
  - name: precopy-misses-a-write-in-a-frozen-container
    kind: lost data
    text: >-
      A container's thread waits in `sigwaitinfo`. After a committed move the call returns its signal with the siginfo unwritten, which happened 5 times in 12 moves.
    scripts: [precopy-misses-a-write-in-a-frozen-container]
  - name: criu-move-loses-a-daemon-whose-first-thread-has-ended
    kind: lost data
    text: >-
      A daemon whose first thread called `pthread_exit` is not refused as detached. The move commits, and the daemon is gone with its memory.
    scripts: [criu-move-loses-a-daemon-whose-first-thread-has-ended]
  - name: criu-dump-garbles-a-ptys-unread-data
    kind: lost data
    text: >-
      A program has both ends of a pseudo-terminal with unread data. After an aborted move the lines "one" and "halfrest" read as "halfone" and "rest", and the output gains a carriage return and a second echo.
    scripts: [criu-dump-garbles-a-ptys-unread-data]
  - name: criu-move-turns-a-semaphore-into-a-counter
    kind: lost data
    text: >-
      An eventfd loses `EFD_SEMAPHORE`, so one read takes all five tokens.
    scripts: [criu-move-turns-a-semaphore-into-a-counter]
  - name: criu-move-drops-a-raw-sockets-packets
    kind: lost data
    text: >-
      A raw socket's unread packet is gone after a committed move.
    scripts: [criu-move-drops-a-raw-sockets-packets]
  - name: backup-follow-deletes-saved-backups
    kind: lost data
    text: >-
      Files from `perch backup save` that are named by date and time, as in `20270104-0300.bak`, lie in the directory of `perch backup follow`. It deletes all but three of the seven, and logs nothing of that.
    scripts: [backup-follow-deletes-saved-backups]
  - name: programs-of-0-4-move-without-their-files
    kind: lost data
    text: >-
      After a finished upgrade, a drain moves a program that 0.4 started. The dry run and the drain exit 0, and the program then lacks the row that it had synced to its file.
    scripts: [programs-of-0-4-move-without-their-files]
  - name: backup-follow-stops-after-new-keys
    kind: lost data
    text: >-
      After `perch keys add`, `promote` and `retire`, a running `perch backup follow` gets no more commits. It logs one warning, the same as for any outage, and runs on.
    scripts: [backup-follow-stops-after-new-keys]
  - name: move-kills-the-writer-of-a-named-pipe
    kind: lost data
    text: >-
      A program logs to a named pipe in its volume, which a process of the machine reads. The move commits, its next write kills it with SIGPIPE, and the task is lost. A container gets EPIPE too.
    scripts: [move-kills-the-writer-of-a-named-pipe]
  - name: move-removes-a-directory-that-was-made-again
    kind: lost data
    text: >-
      A directory is removed and made again while a process still has the old one as its working directory. The move commits, and the new, empty directory is gone. Containers too. If it holds anything, the restore aborts.
    scripts: [move-removes-a-directory-that-was-made-again]
  - name: move-drops-a-sticky-directory
    kind: lost data
    text: >-
      A program makes an empty directory of mode 1777 in `/tmp`. It is gone after the move. This is a second trigger of the known `move-drops-a-new-home-directory`.
    scripts: [move-drops-a-sticky-directory]
  - name: deadline-moves-a-spread-drain-cold
    kind: lost data
    text: >-
      A drain with `--over 10m` is given `--deadline 20s`. It idles until time is short, and then restarts two of three small programs, which lose their memory and connections. With `--over 0` all move live.
    scripts: [deadline-moves-a-spread-drain-cold]
  - name: move-commits-files-that-its-disk-dropped
    kind: lost data
    text: >-
      The target's thin disk is full for a moment, and another process's sync hears of it first. The move commits with about 50 of 400 files damaged, and the source deletes its volume.
    scripts: [move-commits-files-that-its-disk-dropped]
  - name: killed-checkpoint-takes-the-last-files
    kind: lost data
    text: >-
      The source has died for good, and on the target the frozen program is killed, or all processes get SIGTERM as in a reboot (`SHUTDOWN=1`). Its supervisor deletes the only copy of the volume, and the task is still listed as `checkpoint:b`.
    scripts: [killed-checkpoint-takes-the-last-files]
  - name: power-cut-breaks-a-moved-containers-layer
    kind: lost data
    text: >-
      The target loses power 3 s after a drain. Podman can then neither start the container nor copy from it, and the source has removed its own. Its files can be had only from Podman's storage, by hand.
    scripts: [power-cut-breaks-a-moved-containers-layer]
  - name: move-commits-without-a-file-that-was-cleaned-away
    kind: lost data
    text: >-
      A job on the target removes old files during the copy, among them one that has just arrived with its old time. The move commits, and the task lacks the file.
    scripts: [move-commits-without-a-file-that-was-cleaned-away]
  - name: abort-deletes-what-a-resident-wrote
    kind: lost data
    text: >-
      A task of the target appends to a log and syncs it, just after an arrival has put a file of that name there. The move is cancelled, and the file goes with the resident's line.
    scripts: [abort-deletes-what-a-resident-wrote]
  - name: preempted-twin-kills-its-pod
    kind: lost data
    text: >-
      The scheduler preempts the twin of a pod with a `preStop` sleep during the copy. The move commits into the dying twin, and both are deleted, though nobody touched the pod.
    scripts: [preempted-twin-kills-its-pod]
  - name: pod-lost-in-mid-move-drops-its-checkpoint
    kind: lost data
    text: >-
      A pod's node dies once the target has restored it, and the task shows `checkpoint:b`. The controller deletes the task and so the checkpoint, which resumes with its key if no controller runs.
    scripts: [pod-lost-in-mid-move-drops-its-checkpoint]
  - name: containerd-cold-abort-loses-an-rm-container
    kind: lost data
    text: >-
      A container under `ctr run --rm` is moved cold and the move aborts. Its client deletes it, so neither host has the container or its layer, and the task is deleted.
    scripts: [containerd-cold-abort-loses-an-rm-container]
  - name: restore-stops-waiting-for-a-reused-address
    kind: lost data
    text: >-
      Since the backup a host's name has gone to another machine, and its address to a new host, which is paused during the restore. Though the routers list that address, `reconcile` and `reopen` exit 0, and its live task is called lost; the restart ends it.
    scripts: [restore-stops-waiting-for-a-reused-address]
  - name: killed-dump-kills-the-task
    kind: lost data
    text: >-
      If CRIU is killed while it dumps a task, the task can die with its memory, since CRIU's own code may be running in its threads. Its files stay on the source. Do not kill CRIU: cancel the move.
    scripts: [killed-dump-kills-the-task]
  - name: power-cut-empties-a-file-that-was-not-copied
    kind: lost data
    text: >-
      The operator copies a volume to the target just before the move, which uses those files. After a power cut there, a file that the program had synced is empty. The source still has its old copy.
    scripts: [power-cut-empties-a-file-that-was-not-copied]
  - name: move-deletes-a-volume-that-a-program-uses
    kind: lost data
    text: >-
      A program has declared a Podman volume's directory with `--volume`, and saved a file there. The container moves, and the volume is deleted under the program.
    scripts: [move-deletes-a-volume-that-a-program-uses]
  - name: equal-copy-lets-a-task-overwrite-a-backup
    kind: lost data
    text: >-
      The target's equal copy is hard-linked to a backup made with `cp -al`. The container takes that inode, and its next write changes the backup.
    scripts: [equal-copy-lets-a-task-overwrite-a-backup]
  - name: move-on-deletes-a-file-that-the-host-had
    kind: lost data
    text: >-
      A program made a file in a's `/tmp`, and b has its own equal one. When the program moves on from b, b's file is deleted.
    scripts: [move-on-deletes-a-file-that-the-host-had]
  - name: pod-move-swaps-a-renamed-subpath
    kind: lost data
    text: >-
      A container's subPath of an emptyDir was renamed by a sidecar, which made a new one. After the move the container has the new, empty directory instead of its files.
    scripts: [pod-move-swaps-a-renamed-subpath]
  - name: containerd-abort-kills-a-namesake
    kind: lost data
    text: >-
      While the target pulls the image, another container of the same id is started there. The move aborts, and its clearing up kills that unrelated container.
    scripts: [containerd-abort-kills-a-namesake]
  - name: criu-move-kills-a-program-with-a-guarded-executable-stack
    kind: lost data
    text: >-
      An executable stack begins with a page of `MADV_GUARD_INSTALL`. The dump faults in the task, the move aborts, and the program never answers again. A process too small to be copied ahead fares the same.
    scripts: [criu-move-kills-a-program-with-a-guarded-executable-stack]
  - name: precopy-kills-a-program-that-traps-its-calls
    kind: lost data
    text: >-
      A program with `PR_SET_SYSCALL_USER_DISPATCH` dies as its rounds begin, and the move aborts with "the task has ended". One too small to be copied ahead runs on.
    scripts: [precopy-kills-a-program-that-traps-its-calls]
  - name: precopy-cuts-off-unmapped-shared-memory
    kind: lost data
    text: >-
      A program that cannot inherit its pages has shared memory whose second half is unmapped for now. After the move that half gives SIGBUS. It arrives whole if inherited, or if left to CRIU.
    scripts: [precopy-cuts-off-unmapped-shared-memory]
  - name: criu-move-cuts-an-eventfd-to-32-bits
    kind: lost data
    text: >-
      A count of 5,000,000,000 arrives as 705,032,704.
    scripts: [criu-move-cuts-an-eventfd-to-32-bits]
  - name: criu-move-strips-a-deleted-files-attributes
    kind: lost data
    text: >-
      An open deleted file and a memfd lose their extended attributes.
    scripts: [criu-move-strips-a-deleted-files-attributes]
  - name: old-disks-overwrite-the-continuous-backup
    kind: lost data
    text: >-
      The fleet's disks are rolled back, and the store serves an older state. Within seconds `perch backup follow` replaces its file, the last copy of the later commits, with that state.
    scripts: [old-disks-overwrite-the-continuous-backup]
  - name: rehearsal-with-the-fleets-keys
    kind: lost data
    text: >-
      A restore is rehearsed with a copy of the fleet's keys, and a spare's agent is left running. After a real restore on that machine, the spare's copy replaces the live task, which is stopped.
    scripts: [rehearsal-with-the-fleets-keys]
  - name: second-restore-ends-a-restarted-task
    kind: lost data
    text: >-
      A deleted task is restarted after a restore that forgot the deletion. A second restore, from the routers' file that has the deletion, ends the running task.
    scripts: [second-restore-ends-a-restarted-task]
  - name: list-calls-an-unknown-task-lost
    kind: lost data
    text: >-
      After a restore, `perch task list` (the Go client's `ListTasks`) calls an `unknown` task `lost`, while `GetTask` says `unknown`. After `reopen --leave-silent`, a scheduler that restarts the lost ones, as step 6 says, ends a task that still runs on a silent host.
    scripts: [list-calls-an-unknown-task-lost]
  - name: overlapping-restores-swap-deleted-files
    kind: lost data
    text: >-
      Three programs each hold a deleted file that had the same path, and are restored on one host at once. One commits with **another task's file** in place of its own. The script pauses two restores. In plain drains of 6 to 16 such programs, about half had moves that aborted on another's ghost; none of about 50 had a swap.
    scripts: [overlapping-restores-swap-deleted-files]
  - name: restore-in-mid-move-deletes-a-pod
    kind: lost data
    text: >-
      The store is lost while a pod is being copied, and the nodes finish the handover. A backup is restored while the two agents are paused for 30 s. The controller deletes the twin, in which the redis now runs. Its address then refuses connections; the PodMove said `Failed` in one run, and `Succeeded` in the other. With no pause the move succeeds.
    scripts: [restore-in-mid-move-deletes-a-pod]
  - name: restore-deletes-a-rebooted-sources-container
    kind: lost data
    text: >-
      After the backup a Podman container moves from b to a, and syncs a file. While it is being copied onwards, the power fails and the store's disks are lost. The backup is restored, and a boots before b. It deletes the container and the only whole copy of its files, while the store is still closed.
    scripts: [restore-deletes-a-rebooted-sources-container]
  - name: move-drops-an-fcntl-lock-on-a-mapped-file
    kind: wrong answer
    text: >-
      A process loses its fcntl locks on each file that it has also mapped, though the descriptor is open. A second process then gets the lock. Containers lose them too, in volumes, layers and a tmpfs.
    scripts: [move-drops-an-fcntl-lock-on-a-mapped-file]
  - name: move-drops-a-workers-fcntl-lock
    kind: wrong answer
    text: >-
      A worker holds an fcntl lock through a descriptor that it inherited, as in a pre-forking server. After a move a second worker gets the lock too. Nothing is mapped.
    scripts: [move-drops-a-workers-fcntl-lock]
  - name: drain-parts-two-programs-that-share-a-volume
    kind: wrong answer
    text: >-
      A producer and a consumer have the same `--volume`, which is empty just then. A drain sends them to two hosts, and the consumer never gets the next job.
    scripts: [drain-parts-two-programs-that-share-a-volume]
  - name: same-path-mount-parts-two-containers
    kind: wrong answer
    text: >-
      Two containers share `-v /var/lib/app:/var/lib/app`. One is moved with a copy, and no longer sees what the other writes.
    scripts: [same-path-mount-parts-two-containers]
  - name: move-parts-a-program-from-a-container
    kind: wrong answer
    text: >-
      A program's volume is mounted by a container, and both append to one file. Either can be moved, and then reads a stale copy.
    scripts: [move-parts-a-program-from-a-container]
  - name: move-parts-a-task-from-one-that-joined-it-meanwhile
    kind: wrong answer
    text: >-
      A second container is started on the source during the copy, and holds a file of the same directory open for writing. The move commits, and the first reads a stale copy.
    scripts: [move-parts-a-task-from-one-that-joined-it-meanwhile]
  - name: move-skips-the-check-of-many-read-files
    kind: wrong answer
    text: >-
      A program has read 5,000 files of one directory, and one differs on the target. The move commits, and it reads the old version. With 50 files it is refused.
    scripts: [move-skips-the-check-of-many-read-files]
  - name: move-replaces-a-locked-file
    kind: wrong answer
    text: >-
      A job of the target holds `flock` on an empty file, and a program that once took a lock of that name arrives. The file is replaced, so a second job gets the lock too.
    scripts: [move-replaces-a-locked-file]
  - name: move-drops-the-acl-of-a-volumes-parent
    kind: wrong answer
    text: >-
      A move makes a volume's parent without its ACL. The user whom it admitted is shut out of the volume, and the group that it shut out gets in.
    scripts: [move-drops-the-acl-of-a-volumes-parent]
  - name: dry-run-misses-a-targets-mount
    kind: wrong answer
    text: >-
      Only the target has a mount below the path. The dry run exits 0, and the move is refused.
    scripts: [dry-run-misses-a-targets-mount]
  - name: dry-run-misses-a-container-on-the-target
    kind: wrong answer
    text: >-
      A container runs on the target with the same bind path. The dry run exits 0, and the move is refused.
    scripts: [dry-run-misses-a-container-on-the-target]
  - name: dry-run-gives-one-path-to-two-tasks
    kind: wrong answer
    text: >-
      A dry run gives one target to two programs with the same volume path, and exits 0. The drain moves one, and is refused the other.
    scripts: [dry-run-gives-one-path-to-two-tasks]
  - name: dry-run-misses-files-that-the-target-lacks
    kind: wrong answer
    text: >-
      The target lacks the directory from which the program read its code. The dry run exits 0, and the move is refused.
    scripts: [dry-run-misses-files-that-the-target-lacks]
  - name: tmpfs-filled-in-mid-move-escapes-the-limit
    kind: wrong answer
    text: >-
      Of a container's 33 MiB in a tmpfs, the 32 written during the copy no longer count against it.
    scripts: [tmpfs-filled-in-mid-move-escapes-the-limit]
  - name: pod-deleted-between-hops-comes-back
    kind: wrong answer
    text: >-
      `kubectl delete pod db` between hops says that it is deleted. The program runs on, and the pod `db` comes back.
    scripts: [pod-deleted-between-hops-comes-back]
  - name: statefulset-scaled-to-zero-keeps-its-moved-pod
    kind: wrong answer
    text: >-
      A StatefulSet is scaled to zero while its pod is between hops. It reports no replicas, and 40 s later the pod still takes writes.
    scripts: [statefulset-scaled-to-zero-keeps-its-moved-pod]
  - name: move-sends-a-udp-session-to-another-backend
    kind: wrong answer
    text: >-
      A pod has twelve unconnected UDP sockets to a ClusterIP with three backends. After it moves, several of them are answered by another backend than before.
    scripts: [move-sends-a-udp-session-to-another-backend]
  - name: pod-move-restarts-its-deadline
    kind: wrong answer
    text: >-
      A pod with `activeDeadlineSeconds: 30` moves after 18 s, and still runs after 42 s. Unmoved, it had ended by 32 s.
    scripts: [pod-move-restarts-its-deadline]
  - name: containerd-cold-move-repeats-a-finished-job
    kind: wrong answer
    text: >-
      A job does its work and exits 0 while a cold move copies its files ahead. The move commits, and the job runs again on the target.
    scripts: [containerd-cold-move-repeats-a-finished-job]
  - name: podman-cold-move-repeats-a-finished-job
    kind: wrong answer
    text: >-
      The same under Podman: the move aborts, and the abort runs the finished job again on the source.
    scripts: [podman-cold-move-repeats-a-finished-job]
  - name: runc-cold-move-repeats-a-finished-job
    kind: wrong answer
    text: >-
      The same under runc alone: the move commits, and the job runs again on the target.
    scripts: [runc-cold-move-repeats-a-finished-job]
  - name: podman-restart-resets-a-moved-volumes-owner
    kind: wrong answer
    text: >-
      A volume belongs to 999:999 with the mode 700. At the first `podman restart` after a move it becomes 0:0 and 755.
    scripts: [podman-restart-resets-a-moved-volumes-owner]
  - name: exec-in-a-moved-container-has-another-clock
    kind: wrong answer
    text: >-
      Under runc 1.1, a process of `podman exec` in a moved container has the target's uptime, here a day ahead of the container's own. It holds under runc 1.4.
    scripts: [exec-in-a-moved-container-has-another-clock]
  - name: podman-cold-move-drops-a-pods-sysctl
    kind: wrong answer
    text: >-
      A pod's `--sysctl kernel.msgmax` goes back to the default in a cold move, or with RESTART=1 at the first restart after a live one.
    scripts: [podman-cold-move-drops-a-pods-sysctl]
  - name: move-changes-the-start-time-of-a-process
    kind: wrong answer
    text: >-
      A process's start time in `/proc/PID/stat` becomes that of the restore, so a lock that names its holder by id and start time looks stale.
    scripts: [move-changes-the-start-time-of-a-process]
  - name: criu-move-makes-a-unix-peer-root
    kind: wrong answer
    text: >-
      `SO_PEERCRED` on an accepted Unix connection named user 1234 and the client. After the move it names root and another process.
    scripts: [criu-move-makes-a-unix-peer-root]
  - name: criu-move-stops-a-threads-cpu-timer
    kind: wrong answer
    text: >-
      A second thread's timer on `CLOCK_THREAD_CPUTIME_ID` no longer fires as that thread works.
    scripts: [criu-move-stops-a-threads-cpu-timer]
  - name: criu-move-forgets-a-timers-overruns
    kind: wrong answer
    text: >-
      A POSIX timer with a pending signal loses its overruns, so a program counted 7 ticks of 162.
    scripts: [criu-move-forgets-a-timers-overruns]
  - name: criu-move-resets-a-processs-settings
    kind: wrong answer
    text: >-
      I/O priority, timer slack, personality, `coredump_filter` and the machine check policy all return to their defaults.
    scripts: [criu-move-resets-a-processs-settings]
  - name: criu-move-tells-a-parent-of-its-childs-stop
    kind: wrong answer
    text: >-
      A parent gets a SIGCHLD, and `waitpid` reports that its child was continued. A blocked, pending SIGTSTP is discarded.
    scripts: [criu-move-tells-a-parent-of-its-childs-stop]
  - name: criu-move-drops-a-reuseport-filter
    kind: wrong answer
    text: >-
      `SO_ATTACH_REUSEPORT_CBPF` is lost, so 18 of 40 datagrams missed the socket that it chose.
    scripts: [criu-move-drops-a-reuseport-filter]
  - name: criu-move-leaves-multicast-groups
    kind: wrong answer
    text: >-
      A socket is no longer in its multicast group, and its hop limit and loopback setting are reset.
    scripts: [criu-move-leaves-multicast-groups]
  - name: criu-move-resets-netlink-and-proxy-options
    kind: wrong answer
    text: >-
      `IP_TRANSPARENT`, `IP_RECVOPTS`, `SO_INCOMING_CPU`, `NETLINK_EXT_ACK` and `NETLINK_GET_STRICT_CHK` are reset.
    scripts: [criu-move-resets-netlink-and-proxy-options]
  - name: criu-move-repeats-an-edge-and-a-watchs-number
    kind: wrong answer
    text: >-
      An edge-triggered epoll event that was collected comes again, and inotify reuses a removed watch's number.
    scripts: [criu-move-repeats-an-edge-and-a-watchs-number]
  - name: criu-move-sets-reuseport-on-a-connection
    kind: wrong answer
    text: >-
      Both ends of a loopback connection read `SO_REUSEPORT` as set.
    scripts: [criu-move-sets-reuseport-on-a-connection]
  - name: copied-backup-directory-gives-an-old-timeline
    kind: wrong answer
    text: >-
      A continuous backup with two timelines is copied without its times, the newer file first. `backup verify` and `store restore` of the copy take the old timeline without a word, so a name goes back to its old task and a cordon is gone.
    scripts: [copied-backup-directory-gives-an-old-timeline]
  - name: stale-term-still-peers-tenants
    kind: wrong answer
    text: >-
      A Go client with `admin.pem` whose term has ended calls `SetPeering`, and the write commits. `Client.BeginTerm` says that every later write carries the term and is then refused.
    scripts: [stale-term-still-peers-tenants]
  - name: repeated-move-names-another-tenant
    kind: wrong answer
    text: >-
      A move is repeated with its request id after its task was deleted and some 70 others were created. The answer gives the task another task's tenant.
    scripts: [repeated-move-names-another-tenant]
  - name: move-makes-a-listing-skip-files
    kind: wrong answer
    text: >-
      A container lists a directory that its image has, such as `/tmp`, and removes each file that it has dealt with. After a move the listing ends early, with no error: 1,022 of 1,500 jobs.
    scripts: [move-makes-a-listing-skip-files]
  - name: move-parts-two-programs-on-a-named-pipe
    kind: wrong answer
    text: >-
      One task feeds another through a named pipe. The reader is moved, and sees a clean end of input in mid-stream. The writer gets EPIPE.
    scripts: [move-parts-two-programs-on-a-named-pipe]
  - name: move-cuts-a-walk-of-a-tree-short
    kind: wrong answer
    text: >-
      GNU `find` is moved while deep in a volume. It gives up with an error after 2,000 of 4,000 files.
    scripts: [move-cuts-a-walk-of-a-tree-short]
  - name: move-makes-tail-repeat-a-log
    kind: wrong answer
    text: >-
      After a move, `tail -F` takes its log for a new one when that is next touched, and ships every line again.
    scripts: [move-makes-tail-repeat-a-log]
  - name: move-invents-file-events
    kind: wrong answer
    text: >-
      A program that watches its volume, and holds a deleted file there, is told that `scratch.cr.1.ghost` was deleted. A renamed Unix socket gives false rename events too. Containers too.
    scripts: [move-invents-file-events]
  - name: deleted-file-changes-its-directorys-time
    kind: wrong answer
    text: >-
      The directory of an open deleted file gets the time of the move. The file's own time loses its nanoseconds.
    scripts: [deleted-file-changes-its-directorys-time]
  - name: list-on-several-lines-is-cut-to-its-first
    kind: wrong answer
    text: >-
      `drain --exclude-rack "$(cat racks)"` exits 0 with half the tasks in an excluded rack. A gateway's `prefix:` block keeps only its first line. `keygen --replicas` so given makes a cluster of one.
    scripts: [list-on-several-lines-is-cut-to-its-first]
  - name: repeated-reopen-counts-none-lost
    kind: wrong answer
    text: >-
      A second `perch store reopen`, as after exit 4, says "0 lost tasks to restart or delete" while five are lost. It takes no request id.
    scripts: [repeated-reopen-counts-none-lost]
  - name: dry-run-blocks-go-tasks-for-want-of-a-mover
    kind: wrong answer
    text: >-
      A dry run calls a Go task blocked and exits 1, if the target has `--namespaces` and no mover. The drain moves it.
    scripts: [dry-run-blocks-go-tasks-for-want-of-a-mover]
  - name: job-that-ends-in-mid-move-runs-again
    kind: wrong answer
    text: >-
      The leading controller crashes during the copy, and the Job's pod exits 0. The Job counts a failure and runs the work a second time.
    scripts: [job-that-ends-in-mid-move-runs-again]
  - name: twin-keeps-an-unready-pod-in-its-service
    kind: wrong answer
    text: >-
      A pod's readiness probe begins to fail while it is copied. 15 s later its Service still sends it new connections.
    scripts: [twin-keeps-an-unready-pod-in-its-service]
  - name: own-request-id-takes-effect-twice-after-a-restore
    kind: wrong answer
    text: >-
      `perch task create --request-id create-1` is repeated seconds after a restore from a backup that lacks it. It exits 0 with a second task.
    scripts: [own-request-id-takes-effect-twice-after-a-restore]
  - name: removed-backup-is-called-current
    kind: wrong answer
    text: >-
      The continuous backup's file is removed. The router and `perch backup follow` go on writing to the unlinked file, and 25 s later there is no backup, no warning, and `perch_router_backup_age_seconds` is 0.
    scripts: [removed-backup-is-called-current]
  - name: retried-revocation-counts-none-lost
    kind: wrong answer
    text: >-
      The answer to `perch host revoke --force` is lost, and the command retries. It exits 0 and says that 0 tasks were lost, when 5 were.
    scripts: [retried-revocation-counts-none-lost]
  - name: cut-off-router-names-a-deleted-task
    kind: wrong answer
    text: >-
      A router is cut off with one host. `db` is deleted and created again, and 4 s later that router still gives the dead address.
    scripts: [cut-off-router-names-a-deleted-task]
  - name: revocation-in-mid-move-counts-none-lost
    kind: wrong answer
    text: >-
      A dead host whose drain has begun is revoked with `--force`. It says "0 tasks lost", and five are.
    scripts: [revocation-in-mid-move-counts-none-lost]
  - name: move-swaps-an-overwritten-library-under-a-process
    kind: wrong answer
    text: >-
      A container copies a new library over one of its image that it has loaded, and runs on with the old. After a move the same process runs the new file's code.
    scripts: [move-swaps-an-overwritten-library-under-a-process]
  - name: move-fires-a-tasks-own-watches
    kind: wrong answer
    text: >-
      A program that watches its volume is told that its file was opened and read, when only the move did so.
    scripts: [move-fires-a-tasks-own-watches]
  - name: pod-move-undoes-a-change-to-its-spec
    kind: wrong answer
    text: >-
      A pod is resized from 100Mi to 500Mi and given a toleration while its twin gets ready. Both are confirmed, and the moved pod's record has neither.
    scripts: [pod-move-undoes-a-change-to-its-spec]
  - name: eviction-says-a-pod-has-moved-that-stays
    kind: wrong answer
    text: >-
      Just after both hops, an eviction that names the pod's new UID gets "not found: has moved". The pod stays on its tainted node.
    scripts: [eviction-says-a-pod-has-moved-that-stays]
  - name: move-repeats-a-pipe-that-two-containers-share
    kind: wrong answer
    text: >-
      Two containers of a task have a named pipe open for reading and writing, with one unread line. After the move the line is read twice.
    scripts: [move-repeats-a-pipe-that-two-containers-share]
  - name: move-into-a-taken-cgroup-cuts-anothers-limit
    kind: wrong answer
    text: >-
      Under runc 1.1, a container arrives in a cgroup that a container of the target has. That one's memory limit falls from 300 to 40 MB, and its work is killed. runc 1.4 refuses.
    scripts: [move-into-a-taken-cgroup-cuts-anothers-limit]
  - name: criu-move-drops-the-lock-of-a-mapped-file
    kind: wrong answer
    text: >-
      A file is locked with `flock`, mapped and closed, so the mapping keeps the lock. After the move a second exclusive lock is granted.
    scripts: [criu-move-drops-the-lock-of-a-mapped-file]
  - name: criu-move-changes-a-threads-directory
    kind: wrong answer
    text: >-
      A thread with its own directory and umask, by `unshare(CLONE_FS)`, gets the first thread's: `/usr` and 077 become `/` and 022.
    scripts: [criu-move-changes-a-threads-directory]
  - name: criu-move-lifts-a-programs-traps
    kind: wrong answer
    text: >-
      Trapped system calls reach the kernel, a forbidden RDTSC is allowed, and the LDT is empty.
    scripts: [criu-move-lifts-a-programs-traps]
  - name: criu-move-drops-a-dnotify-watch
    kind: wrong answer
    text: >-
      An `F_NOTIFY` watch is silent after the move.
    scripts: [criu-move-drops-a-dnotify-watch]
  - name: criu-move-changes-a-childs-exit-signal
    kind: wrong answer
    text: >-
      A child that was cloned to send SIGUSR1 at its end no longer does, and an ignored SIGTRAP is no longer ignored.
    scripts: [criu-move-changes-a-childs-exit-signal]
  - name: precopy-splits-a-reserved-mapping-for-good
    kind: wrong answer
    text: >-
      Half of a mapping is `PROT_NONE` during the move. The halves then never merge, and `mremap` of the whole fails. It holds if nothing is copied ahead.
    scripts: [precopy-splits-a-reserved-mapping-for-good]
  - name: precopy-keeps-a-new-mapping-from-merging
    kind: wrong answer
    text: >-
      During one move, 143 and 227 calls of `mremap` across an old mapping and a new neighbour failed.
    scripts: [precopy-keeps-a-new-mapping-from-merging]
  - name: unknown-hosts-task-is-called-lost
    kind: wrong answer
    text: >-
      The replicas and routers lose their disks, and a task is on a host that joined after the backup. `reconcile` exits 0, the reopened store calls the live task lost, and its stream ends. It was also called lost with that host not paused.
    scripts: [unknown-hosts-task-is-called-lost]
  - name: init-after-a-revocation-serves-an-empty-store
    kind: wrong answer
    text: >-
      After any revocation, the replicas' machines are rebuilt and `perch store init` is run again under the live fleet. The empty store serves and says that a live task does not exist, and the routers' backup directories verify as empty. With no revocation it waits.
    scripts: [init-after-a-revocation-serves-an-empty-store]
  - name: revocation-after-a-restore-needs-no-force
    kind: wrong answer
    text: >-
      The backup has a host as off, which has since come back and is cut off during the restore. `perch host revoke` without `--force` says that 0 tasks are lost and that the node will catch up, but its live task stays unknown and out of reach.
    scripts: [revocation-after-a-restore-needs-no-force]
  - name: refused-rename-commits-when-repeated
    kind: wrong answer
    text: >-
      Before `perch store reopen`, a `NameTask` with `take` is refused as `wrong_state`. The same request with the same dated id commits after the reopening, and the name changes hands.
    scripts: [refused-rename-commits-when-repeated]
  - name: move-drops-a-files-sync-flag
    kind: wrong answer
    text: >-
      `chattr +S` and `+D` are lost without a word, so writes that were synchronous no longer are. So are `+d` and `+A`. F2 does not list them.
    scripts: [move-drops-a-files-sync-flag]
  - name: small-tmpfs-loses-a-pipes-link-and-a-socket
    kind: wrong answer
    text: >-
      In a container's small tmpfs, a named pipe's two hard links become two pipes, and a closed socket's file is gone.
    scripts: [small-tmpfs-loses-a-pipes-link-and-a-socket]
  - name: move-brings-back-a-file-that-podman-made
    kind: wrong answer
    text: >-
      A container renames or removes `/etc/mtab`. After a live move it is back.
    scripts: [move-brings-back-a-file-that-podman-made]
  - name: if-empty-passes-a-rack-that-a-restore-awaits
    kind: wrong answer
    text: >-
      A restored store awaits a host by its address. `host off --rack R --if-empty` says "Rack R is off; 0 tasks lost", and `retire --rack R` exits 0, while that host runs a task in R. A drain is refused.
    scripts: [if-empty-passes-a-rack-that-a-restore-awaits]
  - name: shared-script-makes-a-drain-give-up
    kind: crash or hang
    text: >-
      Two programs read one script in `/tmp`. While the first is copied, the second is told "try again" three times, and the drain then waits with "no target" though the target would now take it.
    scripts: [shared-script-makes-a-drain-give-up]
  - name: udp-socket-keeps-a-services-dead-backend
    kind: crash or hang
    text: >-
      A rollout replaces a Service's backend. 30 s later a connected UDP socket to the ClusterIP still gets no answer; through kube-proxy it recovers.
    scripts: [udp-socket-keeps-a-services-dead-backend]
  - name: tenants-pod-with-a-probe-never-moves
    kind: crash or hang
    text: >-
      A pod with a TCP readiness probe, in a tenant that is no peer of `default`, is evicted. Its twin's probes are refused, so the move stays in `Placing`.
    scripts: [tenants-pod-with-a-probe-never-moves]
  - name: drain-in-mid-upgrade-moves-no-program
    kind: crash or hang
    text: >-
      No program moves by CRIU between a host of 0.4 and one of 0.5, in either direction. So the drain that the upgrade's steps prescribe for the last old host never ends.
    scripts: [drain-in-mid-upgrade-moves-no-program]
  - name: revocation-in-a-change-over-cuts-a-host-off
    kind: crash or hang
    text: >-
      A machine has run `perch host join --name`, and its agent has yet to get SIGHUP, when another is revoked. `keys check` had passed, and the command says that the host will catch up, but its task has not answered 35 s later.
    scripts: [revocation-in-a-change-over-cuts-a-host-off]
  - name: move-forgets-a-semaphores-undo
    kind: crash or hang
    text: >-
      A container's worker holds a System V semaphore with `SEM_UNDO` through a move. If it then exits or dies, the lock is held for ever. `sem_otime` is zero too, which clients take for "not yet set up".
    scripts: [move-forgets-a-semaphores-undo]
  - name: change-over-renames-the-host
    kind: crash or hang
    text: >-
      A machine with a default-named host changes over under its gateway's name (or with a token for `web-1`, where the host is `web-1.example.com`). At its next restart the agent exits, and its tasks are cut off.
    scripts: [change-over-renames-the-host]
  - name: moved-pod-keeps-its-statefulset-from-replacing-another
    kind: crash or hang
    text: >-
      While `set-0` waits between hops, as it does with two nodes, its StatefulSet does not replace a deleted `set-1` within 40 s, and reports no ready pod.
    scripts: [moved-pod-keeps-its-statefulset-from-replacing-another]
  - name: restore-elsewhere-after-a-revocation-finds-no-host
    kind: crash or hang
    text: >-
      The store is restored on new machines from a backup that is older than a revocation. No host or router rejoins, though each has the new `cluster.yaml`, and `reconcile` advises stating the live hosts off.
    scripts: [restore-elsewhere-after-a-revocation-finds-no-host]
  - name: full-disk-in-a-rotation-locks-a-host-out
    kind: crash or hang
    text: >-
      A joined machine's disk is full for a moment at `promote`. The check passes and `retire` runs. Its agent then cannot start without a new token, and its tasks are cut off.
    scripts: [full-disk-in-a-rotation-locks-a-host-out]
  - name: rebooted-majority-waits-for-all
    kind: crash or hang
    text: >-
      If the replicas that have not rebooted are no majority, as with one of three dead and one rebooted, the store waits for every replica. One with a clock past the certificates' end counts as absent, and so does one with a full disk that has not rebooted. Mend it, start an empty one at its address, or [vouch](docs/operations.md#bad-disks).
    scripts: [one-dead-and-one-rebooted]
  - name: exec-as-the-rounds-begin-hangs-the-task
    kind: crash or hang
    text: >-
      A program with threads calls `exec` just as its tracking begins. The program and the move both hang. `perch move --cancel` then calls the task running, but the program still hung 30 s later.
    scripts: [exec-as-the-rounds-begin-hangs-the-task]
  - name: going-back-in-mid-move-leaves-a-program-frozen
    kind: crash or hang
    text: >-
      Before `upgrade finish`, a source's agent is stopped cleanly during a freeze and started at 0.4. The move aborts and the task is listed as running, but its program has not answered 35 s later.
    scripts: [going-back-in-mid-move-leaves-a-program-frozen]
  - name: former-hosts-certificate-stops-a-router
    kind: crash or hang
    text: >-
      A router's machine was once also a joined host, now retired. After the authority is replaced by the manual's steps, the router refuses the last stage and then cannot start.
    scripts: [former-hosts-certificate-stops-a-router]
  - name: restore-after-a-revocation-deafens-an-unlisted-host
    kind: crash or hang
    text: >-
      After the backup a host starts with the shared `host.pem`, and another machine is revoked. Replicas and routers lose their disks. The restore cuts that running host off: its connection stalls to the test's end, and naming it to `reconcile` does not help.
    scripts: [restore-after-a-revocation-deafens-an-unlisted-host]
  - name: tenants-pods-reach-each-other-on-eth1
    kind: hole
    text: >-
      A pod reads a key from another tenant's redis on its node, at the address of that pod's `eth1`. No Service or NodePort is involved.
    scripts: [tenants-pods-reach-each-other-on-eth1]
  - name: revoked-machine-that-was-off-gets-the-new-key
    kind: hole
    text: >-
      A machine with the shared `host.pem` and two agents falls silent, and its host is stated off before it is revoked. The command exits 0, but a new process on that machine then registers and talks to tasks.
    scripts: [revoked-machine-that-was-off-gets-the-new-key]
  - name: shared-certificate-outlives-a-change-over
    kind: hole
    text: >-
      A host changes over to its own certificate after the first revocation. The revoked machine's `host.pem` still works at that host's address, and gets the new key.
    scripts: [shared-certificate-outlives-a-change-over]
  - name: move-drops-a-sockets-acl
    kind: hole
    text: >-
      A listening Unix socket loses its ACL. The admitted user is shut out, and **the group that was shut out can connect**. Containers too. It also gains its directory's default ACL, and a new time.
    scripts: [move-drops-a-sockets-acl]
  - name: revocation-misses-a-certificate-taken-by-token
    kind: hole
    text: >-
      The running host `h1.example.com` takes a token for `h1` and SIGHUP, as `host join` advises. Revoking its listed name exits 0, but a new process there still reaches tasks.
    scripts: [revocation-misses-a-certificate-taken-by-token]
  - name: unused-token-frees-a-machines-name
    kind: hole
    text: >-
      A second token is made for a joined machine's name, and expires unused. While that host is off, another machine with `host.pem` takes the name, and the real one cannot come back.
    scripts: [unused-token-frees-a-machines-name]
  - name: token-brings-back-a-retired-authority
    kind: hole
    text: >-
      A token from between `promote` and `retire` is used afterwards. The machine trusts the retired authority, and `keys check` fails.
    scripts: [token-brings-back-a-retired-authority]
  - name: replaced-machine-takes-its-name-back
    kind: hole
    text: >-
      A new machine joins under a dead one's name with a new token. While the new one is off, the old one boots and registers the name, and the new one is then refused.
    scripts: [replaced-machine-takes-its-name-back]
  - name: restore-readmits-a-revoked-machine-with-two-agents
    kind: hole
    text: >-
      A machine with the shared `host.pem` and two agents is revoked after the backup. After a restore in place, with both hosts stated off, it gets the new key and reaches tasks.
    scripts: [restore-readmits-a-revoked-machine-with-two-agents]
  - name: root-task-reaches-the-keys
    kind: hole
    text: >-
      On a host that has `mover: criu` and lacks `CAP_SYS_RESOURCE`, a program under `perch run` is root by default, so that it can move. It can then [read other copies of the keys](docs/security.md#programs-under-perch-run). Pass `--user`, or give the host that capability.
    scripts: [run-can-open-a-copy-of-the-keys-under-criu]
  - name: revocation-after-a-restore-misses-the-machine
    kind: hole
    text: >-
      After a restore, a silent machine that joined since the backup is listed only by its address. Revoking that name exits 0 and replaces the key, but the machine boots and is an active host again.
    scripts: [revocation-after-a-restore-misses-the-machine]
  - name: restore-readmits-a-revoked-machine
    kind: hole
    text: >-
      A machine is revoked after the backup, and its agent keeps running. A store that is restored on new machines counts it as an active host, and gives it a new task.
    scripts: [restore-readmits-a-revoked-machine]
  - name: sqlite-moves-only-cold
    kind: other promise
    text: >-
      A task that has an SQLite database open is refused a live move, and holds up its drain. Drain with `--allow-cold`, or close the database. An encrypted database outside WAL mode is not recognised, and may refuse writes after a live move until it is opened again.
    scripts: [sqlite-moves-only-cold]
    tests:
      - {package: tests/namespaces, name: TestAnOpenDatabaseLosesNoCommitToAMove}
  - name: containers-deleted-file-stops-its-moves
    kind: other promise
    text: >-
      A container that has a deleted file of 4 MiB open is frozen, and its move aborts. `docs/containers.md` promises 256 MiB.
    scripts: [containers-deleted-file-stops-its-moves]
  - name: replaced-image-file-stops-a-drain
    kind: other promise
    text: >-
      A container has a file of its image open or mapped that it has since replaced or deleted, as after a package's upgrade. The dry run exits 0, but the dump fails, and the container had not moved after 20 s of a drain.
    scripts: [replaced-image-file-stops-a-drain]
  - name: cold-move-empties-a-containers-tmpfs
    kind: other promise
    text: >-
      A cold move drops a container's tmpfs mounts, `/dev/shm` and edits of `/etc/hosts`. `docs/files.md` says that those are copied, and that it holds for cold moves too.
    scripts: [cold-move-empties-a-containers-tmpfs]
  - name: cold-move-commits-a-program-that-cannot-start
    kind: other promise
    text: >-
      A program read its settings in `/etc`, which the target lacks. A drain with a deadline moves it cold and says "1 task moved, 0 lost"; it exits at once, and the task is lost. The manual says only that system files are the target's.
    scripts: [cold-move-commits-a-program-that-cannot-start]
  - name: move-drops-an-immutable-flag
    kind: other promise
    text: >-
      Immutable and append-only files in a program's volume lose their flags, if the program has not changed them.
    scripts: [move-drops-an-immutable-flag]
  - name: move-frees-room-reserved-for-a-whole-file
    kind: other promise
    text: >-
      A file with 16 MiB reserved, and a few bytes written in every 64 KiB, has 1 MiB on the target.
    scripts: [move-frees-room-reserved-for-a-whole-file]
  - name: move-frees-room-reserved-for-part-of-a-file
    kind: other promise
    text: >-
      16 MiB reserved beyond a log's end becomes 4 KiB.
    scripts: [move-frees-room-reserved-for-part-of-a-file]
  - name: cold-move-fails-on-what-is-saved-at-the-stop
    kind: other promise
    text: >-
      A program saves 20 MiB in a new directory of `/tmp` when told to stop. Each of three cold moves stops it, aborts with "try again", and restarts it.
    scripts: [cold-move-fails-on-what-is-saved-at-the-stop]
  - name: neighbours-read-refuses-a-move-back
    kind: other promise
    text: >-
      Two programs read one script in `/tmp`. One moves away, and cannot come back, though the file is equal and nobody writes it.
    scripts: [neighbours-read-refuses-a-move-back]
  - name: own-notice-refuses-a-move-back
    kind: other promise
    text: >-
      The output of `perch run` goes to a file in the volume. Its notice that the task has moved changes that file, so the move back is refused.
    scripts: [own-notice-refuses-a-move-back]
  - name: seeded-target-refuses-a-move-back
    kind: other promise
    text: >-
      A program moves to a host that has an equal copy of its volume, and writes there. Its move back is refused, since its own files on the first host count as foreign.
    scripts: [seeded-target-refuses-a-move-back]
  - name: read-only-copy-refuses-a-move-back
    kind: other promise
    text: >-
      A move copies a read-only mount to b. Once the original has been edited, that untouched copy refuses the container's next move to b.
    scripts: [read-only-copy-refuses-a-move-back]
  - name: pod-with-matchlabelkeys-never-moves
    kind: other promise
    text: >-
      A pod with `matchLabelKeys` in a spread constraint or an anti-affinity cannot move: its twin is invalid, as the key "exists in both matchLabelKeys and labelSelector".
    scripts: [pod-with-matchlabelkeys-never-moves]
  - name: pod-with-a-subpathexpr-never-moves
    kind: other promise
    text: >-
      A pod that mounts an emptyDir with `subPathExpr: $(POD_NAME)` aborts three times, with runc's "no such file or directory". It keeps its files.
    scripts: [pod-with-a-subpathexpr-never-moves]
  - name: podman-pod-with-system-v-never-moves
    kind: other promise
    text: >-
      A pod of two containers has a System V segment. A dry run passes, and the live move aborts in the restore with "File exists".
    scripts: [podman-pod-with-system-v-never-moves]
  - name: containerd-move-leaves-a-stopped-sidecar
    kind: other promise
    text: >-
      A task's stopped second container is left on the source without a word, with its files. Podman's is refused.
    scripts: [containerd-move-leaves-a-stopped-sidecar]
  - name: podman-takes-an-id-prefix-for-a-name
    kind: other promise
    text: >-
      A container with a hexadecimal name, like the manual's `db`, is refused by a target on which any container's id begins so. The reason given is false.
    scripts: [podman-takes-an-id-prefix-for-a-name]
  - name: podman-move-leaves-a-log-with-its-own-path
    kind: other promise
    text: >-
      A `k8s-file` log at a `--log-opt path` is not copied, so `podman logs` is empty after the move.
    scripts: [podman-move-leaves-a-log-with-its-own-path]
  - name: ending-child-stops-the-copying-ahead
    kind: other promise
    text: >-
      A program of 256 MiB runs brief commands. One ends during a scan, and all the tree's memory is copied in the freeze, with the reason "pagemap: no such process".
    scripts: [ending-child-stops-the-copying-ahead]
  - name: going-back-orphans-a-moved-program
    kind: other promise
    text: >-
      Before `upgrade finish`, a program moves between upgraded hosts, which then go back to 0.4. It can no longer move, and it runs on after its task is deleted.
    scripts: [going-back-orphans-a-moved-program]
  - name: switched-off-host-refuses-its-task-back
    kind: other promise
    text: >-
      A host's power is cut as soon as its drain calls it safe. After the boot its program cannot move back, since the volume that it left is taken for another's.
    scripts: [switched-off-host-refuses-its-task-back]
  - name: revocation-loses-tasks-unlogged
    kind: other promise
    text: >-
      `perch host revoke --force` loses tasks, and no replica logs it.
    scripts: [revocation-loses-tasks-unlogged]
  - name: ipv4-server-refuses-its-own-task
    kind: other promise
    text: >-
      A task that calls its own TCP or UDP server on 0.0.0.0 by its own name is refused.
    scripts: [ipv4-server-refuses-its-own-task]
  - name: go-program-never-moves-from-its-own-cgroup
    kind: other promise
    text: >-
      A program of Go 1.25 or later keeps its cgroup's CPU limit open. If the target lacks that cgroup, as with a session's or a unit's, a dry run passes and the live move aborts in the restore. Run on cgroup v1, without systemd.
    scripts: [go-program-never-moves-from-its-own-cgroup]
  - name: reused-inode-refuses-a-move
    kind: other promise
    text: >-
      A move aborts, saying that an unrelated process "also uses" a file of the task's. With git, redis and `cp` on one disk, this aborted 17 of 58 moves.
    scripts: [reused-inode-refuses-a-move]
  - name: upgraded-library-stops-a-programs-second-move
    kind: other promise
    text: >-
      A loaded library is replaced, as by a package upgrade. The program moves once. After that it is refused, live and cold, since it "has changed" the library's directory.
    scripts: [upgraded-library-stops-a-programs-second-move]
  - name: file-published-by-a-link-stops-a-move
    kind: other promise
    text: >-
      A file is opened, linked to its real name, and its first name removed. A dry run passes, and each live move freezes the task and aborts. The manual's "anything else that CRIU refuses" may cover it.
    scripts: [file-published-by-a-link-stops-a-move]
  - name: move-revives-a-removed-segment
    kind: other promise
    text: >-
      A container's System V segment that was marked with `IPC_RMID` loses the mark, so its memory is never freed.
    scripts: [move-revives-a-removed-segment]
  - name: router-beside-a-joined-host-refuses-the-last-stage
    kind: other promise
    text: >-
      A router or replica shares its cluster directory with a joined host, as under the package. By the manual's steps it refuses `retire` as a skipped stage, and keeps the old keys.
    scripts: [router-beside-a-joined-host-refuses-the-last-stage]
  - name: deadline-does-not-hurry-a-spread-drain
    kind: other promise
    text: >-
      A drain of Go tasks with `--over 10m` accepts `--deadline 8s`. Nine of ten are left after it.
    scripts: [deadline-does-not-hurry-a-spread-drain]
  - name: revocation-stops-the-change-over-of-a-second-address
    kind: other promise
    text: >-
      A host listens on its machine's second address. Once any other machine is revoked, `host join --name` and `stream --listen` are denied there.
    scripts: [revocation-stops-the-change-over-of-a-second-address]
  - name: drain-forgets-a-plan-after-a-move-in-its-rack
    kind: other promise
    text: >-
      A task is moving between two hosts of a rack as that rack's drain begins. The drain then forgets the task's step, and moves it though its group's limit is 0, to another host than the planned one.
    scripts: [drain-forgets-a-plan-after-a-move-in-its-rack]
  - name: power-cut-leaves-half-a-volume
    kind: other promise
    text: >-
      The target loses power in mid-copy. After its boot it keeps half-written files of full length, and refuses the task's next move.
    scripts: [power-cut-leaves-half-a-volume]
  - name: crashed-move-back-makes-a-directory-foreign
    kind: other promise
    text: >-
      A target crashes in a move back, once every file has come. The task then removes a directory, and its next move there is refused for that directory.
    scripts: [crashed-move-back-makes-a-directory-foreign]
  - name: next-controller-moves-a-budgets-pods-at-once
    kind: other promise
    text: >-
      One pod of a budget is copied while another waits. After the leading controller's crash, both are in a move at once.
    scripts: [next-controller-moves-a-budgets-pods-at-once]
  - name: podman-crash-in-mid-move-is-never-restarted
    kind: other promise
    text: >-
      A container with `--restart=always` crashes while its files are copied ahead. The move aborts, and the container stays down on both hosts.
    scripts: [podman-crash-in-mid-move-is-never-restarted]
  - name: moved-containerd-container-never-starts-after-a-reboot
    kind: other promise
    text: >-
      After its new host reboots, `ctr task start` of a moved container fails, since its record names a namespace that is gone. One that never moved starts.
    scripts: [moved-containerd-container-never-starts-after-a-reboot]
  - name: slow-write-stops-the-copying-ahead
    kind: other promise
    text: >-
      The first thread is in a write of 6 s as the rounds begin. The process is never tracked, its 256 MiB go in the freeze, and the agent logs no reason.
    scripts: [slow-write-stops-the-copying-ahead]
  - name: host-that-missed-a-revocation-stays-deaf
    kind: other promise
    text: >-
      A host has no route to the replicas during a revocation and for 19 s after. Its task stays unreachable for 8 to 10 s after the route is back.
    scripts: [host-that-missed-a-revocation-stays-deaf]
  - name: trace-via-a-router-takes-no-names
    kind: other promise
    text: >-
      With every replica down, `perch trace web db --via ROUTER` exits 3, though that router resolves the names for DNS.
    scripts: [trace-via-a-router-takes-no-names]
  - name: top-needs-a-majority
    kind: other promise
    text: >-
      With two replicas of three down, `perch top` exits 3, though the third answers `GetTraffic`.
    scripts: [top-needs-a-majority]
  - name: watch-hides-a-lost-tasks-checkpoint
    kind: other promise
    text: >-
      A task is lost in mid-move and `GetTask` shows its checkpoint's host, but the watch gives a plain `task_lost`. A scheduler that mirrors by list and watch cannot tell that a plain restart would discard the only state.
    scripts: [watch-hides-a-lost-tasks-checkpoint]
  - name: cancelled-restore-leaves-a-deleted-file
    kind: other promise
    text: >-
      A move is cancelled in its restore. The task's deleted file stays on the target as `scratch.cr.1.ghost`, and refuses the next move there.
    scripts: [cancelled-restore-leaves-a-deleted-file]
  - name: deadline-stands-still-without-a-leader
    kind: other promise
    text: >-
      The store lacks a majority from second 2 to 12 of a drain with `--deadline 20s`. The host is empty after 26 s, of which the drain counts 15.
    scripts: [deadline-stands-still-without-a-leader]
  - name: drain-forgets-a-revived-tasks-plan
    kind: other promise
    text: >-
      A drain's target dies in mid-move, and the task is restarted from its checkpoint, as the drain asks. The drain then moves it despite its group's limit of 0, to a host of its own choice.
    scripts: [drain-forgets-a-revived-tasks-plan]
  - name: listen-again-fails-under-a-cordon
    kind: other promise
    text: >-
      A Go program crashes on a cordoned host. `ListenAgain` is refused as `no_target`, and its address stays lost. A drain cordons too, and waits for just such listeners.
    scripts: [listen-again-fails-under-a-cordon]
  - name: crashed-dialer-leaves-a-lost-task
    kind: other promise
    text: >-
      Each crash of a Go program that has called `Agent.Dial` leaves a lost task, so `perch status` exits 1 until an operator deletes it. This was a lead of review/record.md.
    scripts: [crashed-dialer-leaves-a-lost-task]
  - name: restore-in-mid-upgrade-strands-hosts
    kind: other promise
    text: >-
      A host of 0.4 cannot follow a store that 0.5 has restored. Its tasks take no new stream, and cannot be drained. If you lose the store in mid-upgrade, [go back](docs/upgrades.md#going-back) first.
    scripts: [restore-in-mid-upgrade-strands-hosts]
  - name: overload-feeds-itself
    kind: other promise
    text: >-
      On hosts that are short of CPU, streams stall for over 2 s, also if only a drain takes the last of it, and a drain crawls if the store or routers share those cores. Nothing is lost, and traffic recovers when the load falls. Leave hosts a third of their CPU, and give the store and routers cores of their own.
    scripts: [short-of-cpu-stalls]
  - name: tcp-waits-for-a-timer
    kind: other promise
    text: >-
      When a server with hundreds of new connections a second moves on a busy machine, a few of its requests wait for over 100 ms. None breaks. Give its hosts spare CPU.
    scripts: [tcp-through-moves]
  - name: unscraped-off-hosts-hide-a-new-one
    kind: other promise
    text: >-
      While hosts that are off or drained are no longer scraped, `PerchHostsDown` can miss an agent that is down and has never registered. Scrape each host until you retire it.
    scripts: [unscraped-off-hosts-hide-a-new-one]
  - name: second-fault-costs-a-second
    kind: other promise
    text: >-
      Just after an outage, congestion, a spent retry budget or a clock that is seconds behind can cost a stream another second, and so pass the 2 s. Nothing is lost. Keep timeouts above 3 s.
    tests:
      - {package: internal/agent, name: TestOnePacketFindsAnOpenWayWithinASecond}
      - {package: internal/agent/path, name: TestNoPeerWhoseClockIsBehindLosesItsFirstPacket}
  - name: tcp-sleeps-after-a-pause-and-a-restart
    kind: other promise
    text: >-
      If an agent restarts just after a pause of seconds, its tasks' TCP can stall for several times that pause. No byte is lost. Let an agent that was paused run for 15 s before you restart it.
    scripts: [tcp-sleeps-after-a-pause-and-a-restart]
  - name: hot-task-storm-outlasts-its-moves
    kind: other promise
    text: >-
      A hot task's retransmissions outlast its moves by 8 to 16 s, with a third of the CPU to spare. It holds with more.
    scripts: [hot-task-storm-outlasts-its-moves]
  - name: listen-again-gives-up-on-an-open-move
    kind: other promise
    text: >-
      A program crashes and starts again while a move of its listener's task is open and the target is paused. `ListenAgain` fails with `refused (moving)` though its context has time left, and the address stays lost.
    scripts: [listen-again-gives-up-on-an-open-move]
  - name: directory-replaced-in-mid-move-stops-later-moves
    kind: other promise
    text: >-
      During the copy, a file takes the name of a directory that the program made. That move commits, and later ones are refused with a false reason.
    scripts: [directory-replaced-in-mid-move-stops-later-moves]
  - name: deleted-file-under-a-reused-name-stops-a-move
    kind: other promise
    text: >-
      A plain file has taken the name of an open deleted file's directory. A dry run passes, and the restore aborts.
    scripts: [deleted-file-under-a-reused-name-stops-a-move]
  - name: move-fills-a-hole-punched-in-zeros
    kind: other promise
    text: >-
      Zeros that become a hole during the copy arrive allocated.
    scripts: [move-fills-a-hole-punched-in-zeros]
  - name: restore-shuts-out-a-host-that-rebooted
    kind: other promise
    text: >-
      After the backup a host starts with `host.pem`, and another machine is revoked. The host reboots during the restore. It registers and is listed as active, but `perch run` there is denied.
    scripts: [restore-shuts-out-a-host-that-rebooted]
  - name: checkpoint-delivers-a-message-again
    kind: other promise
    text: >-
      A Go task moves with an unread message. Its target reads it and dies before the source hears that it runs. The copy that is restarted from the checkpoint gets the same message.
    scripts: [checkpoint-delivers-a-message-again]

# These scripts break an assumption of docs/guarantees.md, and show what then happens.
beyond_assumptions: [disks-go-back-in-time, full-link-stalls-a-stream]
