# A task's own files

## The problem

A move assumed that the target had the task's files, and CRIU checked only the size of those that were open. On machines with their own disks, redis carried on with 200 of 300 synced keys,
SQLite with 1 of 21 rows, and two programs came to share one segment in `/dev/shm`. The tests had hidden this, since their machines had one file system. A JVM could not move at all.
A container's layer was packed with tar in the freeze: 2.5 s for 600 MiB.

## Which files are a program's

| Option | Verdict |
|---|---|
| Those that it has open | A guess. It misses what was renamed, truncated, or written and closed. Not built. |
| Declared directories, and a read-only view of the rest | Exact and free, but every program of 0.4 that writes a file would fail. Not built. |
| A private overlay on the machine's root | Exact, but the operator no longer finds redis's journal at its path, and a restart begins with stale data. Not built. |
| Record with fanotify | **Chosen.** Nothing changes for the program. |

Renames and truncations by path come only from a mark on a whole file system, so each recorder hears the whole machine. It is the first process of the task's PID namespace, and the kernel reports
an outsider's id as zero. That is exact even for a process that has ended. One recorder for a machine could not attribute those.

The cost was worse than guessed. Processor time for one 100-byte write by a bystander, three runs each, on a busy machine:

| | Beside no program | Beside 20 |
|---|---|---|
| Every write is heard ("Carry a program's own files, and follow its log's rotation") | 1.8 to 3.4 µs | 15 to 19 µs |
| A file that is written steadily is muted | 0.6 to 0.7 µs | 1.9 to 3.2 µs |

The first column varies because other tests' recorders watched the same disk. Muting the file itself was wrong: `truncate(2)` on a file that another wrote steadily went unheard.
A write's event names a mount and a truncation's does not, so now the file system's mounts are muted, in every namespace. Writes through an overlay use a mount that no namespace has, and keep the first row's cost.

A program can reach a new mount before its recorder has marked it. Showing it the mount only once that is marked would let it write underneath. A BPF hook on `mnt_want_write` would say exactly
who wrote ("Mute mounts instead of files, and try a BPF hook for changes in new mounts"), but the test machines' kernel refuses to load one, so it never ran. So the mark follows the mount at once, and a file
whose time of change lies in that gap makes the mount count as unwatched. That also refuses a move when the writer was another, until the file changes again or the mount goes.

The record alone is not enough: see the next section. Recorders ask each other what their programs use, or the first of two neighbours to move would take a copy of the other's closed database.

Wrong guesses: that `FIONREAD` counts fanotify's events exactly; that a name which is gone has had its removal heard (it may still be queued, so a name is dropped at the second look);
and that an event says by which mount a file was reached (it does not, so every path to the directory counts).

## Files that a program has yet to open

At first, any directory in which a program had changed something moved whole. That was a guess. A database wrote in `db/wal`, had only looked at `db/base/table` with `stat`, and opened that after a move.
The table had stayed behind. Links to its directories were guessed too, by a search of the common directories and one level below them.

| Option | Verdict |
|---|---|
| Hear `stat` and links too | fanotify has no such event. Seccomp or BPF could, at a cost to every look-up, and would still miss a path that is only in a catalogue. Not built. |
| Take the highest directory below a common one, here `/var/lib/db` | Another guess: it misses a tablespace elsewhere, and takes stopped siblings' data from `/srv/apps`. Not built. |
| Search the whole disk for links | Exact, but 1.2 s for 47,000 directories, and 10.6 s with a cold cache, in every move. Not built. |
| Show a program only the system's files and its declared directories | Exact: a forgotten directory fails before any move. But it stops every program of 0.4 with files outside the system's, even one that never moves, and a container does it already. Not built. |
| Count the working directory as declared | Nobody has then said that it is all. systemd also gives it without the links that lead there. Not built. |
| `perch run --volume`, and refuse a program that has changed any other directory | **Chosen.** |

Release 0.4 carried no files, so its programs wrote only to shared storage, and read only what every host had. Those move as before. Any other is refused until its operator says what is its own, and by which paths.
Small files that a program had read were copied too, which made half an installation look whole. Now the target must have them.

What is left is the machine's by rule: a directory that nobody declared and in which the program has opened nothing, and a link on no declared path. Only hiding those would make a wrong declaration fail early.

## One direction

A mover's stream has no way back. So the source describes, and the target decides: even the source's own refusals travel as "unless you share this". Remote storage is never sent, and is [proved by a probe file](bugs/storage-was-shared-by-guess.md).
Local storage is shared only under one kernel. There the target answers through the storage, with a lock on one byte of the directory, which leaves nothing behind.

Files are written in place, with a journal, and not staged and renamed. A staged directory cannot be renamed onto a mount point, and writing in place is what keeps two arrivals from both finding a path free.

A source keeps what it sent, with a stamp of each file and a token of the move. A task may replace only leftovers whose token is in its history. An address would not do: a task that is restarted from old files
must not overwrite newer ones.

## Knowing a leftover

The stamp alone lost data: an edit in place that kept the size and time was overwritten by a move back.

| Option | Verdict |
|---|---|
| Add the time of the last status change | Setting a file aside changes that, for all its hard links. An abort or a recovery would have to stamp them again, and could bless an edit. It also misses writes through a mapping. Not built. |
| Hash the files after the task has left | Blesses an edit made meanwhile, and the process may not live that long. Not built. |
| Store the hashes that find changed blocks | Their key cannot leave the process, and they depend on where the holes are. Not built. |
| Add an XXH64 of each block as it is sent, and store their sum | **Chosen.** It describes what the task took, and costs the source 3.8 µs for each 64 KiB sent. It guards against accidents, and not against an edit made to collide. |

The price is that a move back reads each leftover once, in its first round.

Three more decisions still went by the stamp, and none saw a new owner or extended attribute. The digest now covers those, and all four use it.
Crash recovery finds it in the journal, where the target puts the source's sum, so an arrival reads nothing twice. A source reads a temporary file before it removes it.
A file that the target already had is read again after each round, unless it was old, on a disk and without a writer, and its status has not changed since.

## Finding changes

Times miss two writes in one tick, and writes through a mapping; a tmpfs never shows the latter. A read lease would prove that a file has no writer, but makes the task's own `open` wait or fail. So files get a
one-shot inotify watch, which the last unmapping sets off. Small ones need none if they were old, on a disk, and had no writer. The rest are compared by hashes.

At first the freeze read all of each file that was open for writing. A client's longest wait was 82 ms with no files, 207 with 10,000 names, and 377 with such a GiB.

| Option | Verdict |
|---|---|
| Record written ranges with BPF, at the end of `vfs_write` | The only one whose cost does not grow with the file. The test machine's kernel refused to load such programs, so it is not built. |
| `cachestat`, or the page cache's dirty bits | The task's own `fsync` clears them, and a tmpfs has none. Not built. |
| Trust a descriptor with `O_APPEND` | It can still truncate the file. Not built. |
| Compare extents with a reflinked copy | Exact, but only on XFS and btrfs. Untried. |
| Hash at the speed of memory, beside the dump | **Chosen.** It also finds writes through mappings. |

One core's time for a GiB, in pieces of 4 KiB:

| Hash | Read from ext4 | Read from a tmpfs | Through a mapping |
|---|---|---|---|
| `maphash.Bytes`, as before | 153 ms | 283 ms | 105 ms |
| XXH64 | 122 ms | 252 ms | 66 ms |
| GMAC | 207 ms | 365 ms | 152 ms |
| `maphash.Comparable` of a string, which is not cut into 128 bytes | 71 ms | 205 ms | **42 ms** |

That is 25 GB/s, about what one core can fetch. A mapping takes 50 to 210 ms to fill, so it lasts from round to round. Touching a hole would fill it in a tmpfs, so `mincore` goes first.
`SEEK_HOLE` was a surprise: a tmpfs takes 28 ms to find that a GiB has none.

`BenchmarkFreeze` times the source's last round, on three busy cores. Each row shows one change:

| Files | Change | Before | After |
|---|---|---|---|
| A GiB on a disk, open but idle | Trust its time and its watch, if it is not mapped | 178 ms | 1 ms |
| A GiB on a disk, being written | The mapping, and a thread for each core | 175 ms | 28 to 33 ms |
| The same in a tmpfs | The same | 441 ms | 34 to 42 ms |
| 100 scattered writes of 4 KiB | A hash for each page | 6,338 KiB | 402 KiB |
| 10,000 small files in a tmpfs | Watch them all | 286 ms | 49 ms |
| The same | Leave unchanged names out of the round's tables | 49 ms | 34 ms |

Both costs still grow: 42 ms of one core for each GiB that is being written, and 3 µs for each name. Watching directories would spare the second, but misses a write through a hard link elsewhere.

Writing the benchmark found a worse bug. A move back was refused, because the file that was left behind had grown. runc kills only a paused container's first process before it thaws it, so the children ran on for up to 60 ms after the commit.

## A container's tmpfs

CRIU packs a tmpfs with tar, in the freeze. A large one is now a tree like any other, read through a detached copy of its mount. The target fills one that is mounted nowhere, and gives it to CRIU as an external mount.
Neither has a path, so no clean-up of a directory can empty it. Its pages were then charged to the supervisor's cgroup, so a container could double its memory with each move. Its own cgroup exists only after the first copy, so a helper there now writes each file afresh. What later rounds add is still the supervisor's.

## Where a copy is not as good

An independent test found three things that CRIU takes to be the same on a copy.

| What | Choice |
|---|---|
| A place in a directory's listing, which on a tmpfs skipped 329 names and repeated 656 | The target lists from that place, and must find the same names. To refuse every such descriptor would stop shared storage too. |
| A file from `O_TMPFILE`, which could not be linked afterwards | Refused. `tmpfile(3)` makes these too, with `O_EXCL`, so the inode is asked whether it can be linked. Carrying it is untried. |
| A watch, which CRIU keeps by the first mount that shows its file | Refused if the file's paths part on the target. Nothing says which one the program meant. |

## After a crash

Recovery used to ask the files whether the task had run, and removed them if none had changed. That lost the files of a task that had only read them. A mark before the task resumes would cost the stall a sync,
and would miss a move that commits after the target has died. So a whole arrival stays unless its abort is known. Its files become leftovers, which the task's next try may replace.

## Layers

A layer is listed by its upper directory, but read and written through the mounted overlay. Whiteouts, redirects and metadata-only copies then need no common format, and the machines' options may differ.

## Stalls by the size of the files, under CRIU

The manual had these figures before the standby existed. They have not been measured again.

These are the median stalls of four moves of a small redis under containerd, between machines that share three busy cores and one ext4 disk:

| Its files | In a volume | In a tmpfs |
|---|---|---|
| None | 109 ms | 109 ms |
| 1 GiB, idle | 116 ms | 124 ms |
| 1 GiB, being written | 134 ms | 137 ms |
| 10,000 small files | 124 ms | 116 ms |

In a busier hour, eight moves gave 88 ms with no files, and in a tmpfs 144 ms for the written GiB and 123 ms for the small files.

```sh
sudo go test ./tests/containers -run '^$' -bench Files -benchtime 4x
```
