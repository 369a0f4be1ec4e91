# A move guessed whether two paths were one storage

**Found by** an independent test of 0.6, with bindfs as the network disk.

| Set-up | What happened |
|---|---|
| Both hosts have Podman's `volume_path` on one share | The target took the source's directory for its new volume, and the source then deleted it. |
| A share is mounted on a volume's `_data` | The source's clean-up deleted the share's files. |
| The source exports the directory, and the target mounts it | It was copied onto itself. Later writes went to a deleted file, and 100 jobs were done 162 times. |

**Cause.** Sharing was tested only if the source's mount had one of 15 types, and never for a runtime's own files. Everything else counted as different. Sameness needed a proof, and difference needed none.

## The rule

A place is shared, or different, or in doubt. Only a different one is changed. Difference has one proof: both sides are on local file systems, and no kernel gives them one inode or overlapping paths.
So the list of types is now of the local ones, and an unknown type is remote. A place in doubt is still compared if the task only reads it, since that is right whosever files they are.

A probe that is not seen proves nothing. The target's share may be of a subdirectory or a parent, its client may cache, and the source withdraws the probe when it gives up, while the target may still be reading the stream.
The price is that a move no longer copies onto a share that only the target has.

## A source that is the file server

The stream has one direction, and the source cannot know that its disk is exported.

| Option | Verdict |
|---|---|
| A probe file in every region | Each move of each task would show a strange file to spools and watchers, change the directory's time, and write in `/usr/lib`. Not built. |
| A lock as an invisible probe | NFS passes on only those of regular files, and FUSE none. Not built. |
| Compare inode numbers and times through the share | A block-level snapshot has them too. Not built. |
| Refuse | Sound, but a task could move onto its file server and never off. It is what happens if the question gets no answer. |
| The target makes a directory with a name from the stream, and the source answers inside it | **Chosen.** Only a target on remote storage writes anything. The source looks with one `lstat` for each region every 50 ms, and less often if that would take over 1% of a core. |

The answer is inside the question, and the target lists that directory, because a client may remember a failed lookup for a minute. The same listing finds a source's probe that shows late.
A directory of which a program has only some names is asked about only when one that it changes arrives. Otherwise each of its hundreds could cost the 3 s of a question that nobody answers.

## Clones

Machines from one memory snapshot have equal boot ids and inodes, so they passed for sharing. The source now locks a random byte of an eventfd. All eventfds have one inode, so the lock is seen in any namespace of that kernel.
A lock on the region's directory would do, but opening that is heard by a task that watches it.

My first plan took a missing lock for a proof of difference. It is not: the source may have just died, and the target would then copy a shared directory onto itself. Clocks, counters and a key with a timeout each gave only a likelihood.
So equal boot id, inode and time of birth without the lock is a doubt. A directory that was made after the snapshot has another birth, and is copied.
Overlapping paths under one kernel were at first noticed [only while the source lived](shared-directory-copied-into-itself.md).

## Podman

`podman volume create` takes up any directory of that name and gives it to root, and `volume rm` deletes all that it finds. A check in the copying of files comes too late for the first, and its refusal sets off the second.
So the target refuses before it makes anything unless the directory is absent and local, and a volume that is remote or has a mount on it is treated as a bind mount. To make such a volume on the target would change its owner, so the operator must.

Only `podman info` tells the `volume_path`. It took 250 ms, against 43 ms for `volume exists`, so an agent keeps the answer for a minute.
A directory without a record now refuses a move, and a power cut inside Podman can leave one. So the note names the directory, and the clean-up removes it if it is the very one, or empty.

A runtime's whole store on a share is refused on either side. Podman's `rm --force` also removes a container that only its store knows, so the target looks for the id there too.

## What a mixed fleet gets

A source of 0.6 sends no question, so a target that mounts its disk refuses. It sends no lock, so its boot id is believed. A target of 0.6 still copies onto a share of the source's disk, and nothing that a source could send prevents that, short of a probe in every region.

**Tests.** `TestStorageIsSharedOrChangedOnlyByProof` has 27 pairs of mounts. The Podman cases are in `storage_test.go` and the scripts `move-deletes-a-podman-volume-on-shared-storage`, `move-empties-a-share-that-is-mounted-on-a-volume` and `holds-podman-volumes-on-shares-are-never-deleted`.
No test has real NFS, since the test machines' kernel lacks it. A clone is played by dropping the lock.

**Cost.** For each region of a move, once and before the freeze, the offer takes 6 µs and the judgement 7 µs. A move holds one more descriptor. A target runs `podman info` at most once a minute, and only for tasks with volumes.
