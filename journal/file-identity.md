# A copy's device and inode numbers

## The problem

A moved file has another `st_dev` and `st_ino`. SQLite [then lost commits](bugs/sqlite-does-not-know-its-copy.md), so a task with an open database was refused a live move, and held up its drain.
`tail -F` and `find` [are misled too](bugs/files-get-new-inode-numbers.md).

## Keeping the numbers

That would cure all three. It had to be the default, add no way to lose data, and keep a task's locks in force against processes outside it. Each row was tried by hand, without Perch, on Linux 7.3 and a busy ext4 disk.
Commits are SQLite's, with its default journal. In a plain directory one took 1.6 to 2.3 ms in three runs, and a `stat` 2.4 µs.

| Option | Inode | Device | What else happened |
|---|---|---|---|
| A file system for each volume, on a loop device, copied by blocks | Kept | Only if the target has that number free. With the source's still attached, `losetup` gave `EBUSY`, and the copy had 1793 for 1792. | A commit took 2.6 to 2.9 ms. With a sparse image on a full disk, writing and closing 40 MiB succeeded, the sync gave `EIO`, and the file was gone. An image that is not sparse needs a size. |
| ext4's `inode_goal` | 500 for a goal of 500, then 501 for the same. 15 for 13, which was taken, and 16 for one beyond the table. | The target's | It is one setting for a whole file system. |
| An overlay | Kept for a file of the same lower directory. A new one had 10029546 for 10029544. | 54 for 52 | A lock through the overlay did not stop one on the upper directory's file. |
| FUSE, with go-fuse's loopback server | The server's choice | The lowest free anonymous number, which the next tmpfs then got | A lock through it did not stop one on the real file. A commit took 4.0 to 4.5 ms, and a `stat` 102 to 176 µs. Once the server had ended, an open file still took writes, but `stat` gave `ENOTCONN`. |

None passes. Only the first can keep the device, which SQLite needs too, and it cannot cover a container's layer, `/tmp` or a directory that the operator has.
Changing the answers of `stat` is ruled out: the test machine's kernel refuses the BPF programs that would.

## Changing SQLite's note of them

**Chosen.** SQLite keeps the pair in one record for each database. The source finds that, and the target writes the copy's numbers there before the task runs. Nothing in the source is changed.

A connection is taken for one only if it names a descriptor, points to a second structure that names the same one, points to a VFS whose name (or that of one behind it) begins with `unix`, and points to a record that has
exactly that descriptor's numbers. Those fields are in the same places in the sources of 3.7.17, 3.23, 3.31 and 3.56. A file that is plainly a database and has no such connection stops the move.
Any other descriptor without one is not SQLite's, which ends the guess about empty files, and finds an encrypted database too.

| Hazard | Answer |
|---|---|
| A connection is half open, and has read the numbers | Its methods are set last. Until then the task is let go for a moment, and stopped again. |
| A thread has called `stat`, and not yet compared | The same, if it is at that call's end, or is outside any call with such an answer near the top of its stack, or a signal has interrupted it so. A stale answer [may count too](bugs/sqlite-stops-harmless-moves.md). |
| SQLite translated to Go keeps that answer off the stack, and a goroutine need not be on a thread | The same, while [any goroutine is in a function that compares](bugs/move-misleads-a-goroutine-in-sqlite.md). |
| A closed connection's descriptor is kept for reuse | The record lists it. It is found again by the numbers, so in such a process any file's answer counts. |
| A target of an earlier release would ignore the records | They come with a stream that it has no place for, so it refuses. |

After 50 tries and half a second, or after 5 s, the move aborts. A Python thread that did nothing but `stat` its own database made three of four moves abort so, and the task ran on.

These are moves of programs that write as fast as they can to a tmpfs, on four cores, with lasting connections and with one for each row. Every move was live, and no row was lost.

| Program | Moves | Rows | Errors | Most stops in one move | Median time to stop |
|---|---|---|---|---|---|
| C, 4 threads, journal, **with no second tries** | 60 | 249,800 | 2, "attempt to write a readonly database" | | 3.6 ms |
| The same, as built | 60 | 249,689 | 0 | 2 | 4.2 ms |
| C, linked statically, 8 threads, WAL | 25 | 579,686 | 0 | 2 | 5.9 ms |
| C, 32 threads, journal | 25 | 116,261 | 0 | 3 | 27 ms |
| C, 16 processes, journal | 25 | 130,630 | 0 | 2 | 57 ms |
| Go with modernc.org/sqlite, journal | 25 | 107,858 | 0 | 3 | 4.5 ms |
| The same, WAL | 25 | 683,962 | 0 | 1 | 4.4 ms |
| Go with mattn/go-sqlite3, journal | 25 | 104,661 | 0 | 2 | 3.0 ms |
| Node with better-sqlite3, journal | 25 | 121,931 | 0 | 1 | 2.8 ms |

On a disk, 25 moves without second tries showed no error, so a lighter test would have called them needless.

## The search

Memory is searched before the freeze, which then only checks those places. For a newer connection it searches outwards from them, until each descriptor is explained.
To show that a descriptor is not SQLite's takes all of the process's private memory, in the freeze. That is the cost of an empty temporary file in a process that has SQLite's code.

`BenchmarkSearch` does that for a GiB of pointers and small numbers, on four busy cores. Testing each word for pointers first took 1.26 s. Testing the descriptor's number first, by a table, and then the padding, takes 0.23 to 0.27 s.

| Not built | Why |
|---|---|
| Change every copy of the pair in memory | It would change others' data too, such as a hash table's keys. |
| Find the list of records by its symbol | It is static, and most builds are stripped. |
| Step a thread out of the comparison with ptrace | A supervisor that was killed then would leave the only copy to die of `SIGTRAP`. |

## Another VFS

Chromium's GPU process keeps a cache in SQLite through a VFS of its own. That file has the header and no Unix connection, so it was refused.
Versions before 3.31 have the known layout, and later ones open with `O_NOFOLLOW`. So a file with neither a connection, that flag nor SQLite's lock is not the Unix VFS's, and now moves.

- That rule at first left Chromium refused. libgpg-error quotes SQLite's message, and so passed for an old SQLite.
- Another rule was built and taken out: refuse only if the process's memory holds the file's pair of numbers. Chromium's did, beside what looks like the flag of a `std::optional`. What it uses them for is not known, so it may be misled as [any program may](bugs/files-get-new-inode-numbers.md).

## What is not proved

If a later version moves those fields, its databases are refused, unless they are unlocked, and empty or encrypted.
Two other hazards were first only listed here, and both proved real: [an old version](bugs/drain-makes-sqlcipher-lose-commits.md), and [a goroutine](bugs/move-misleads-a-goroutine-in-sqlite.md).

## Refusing by evidence

Firebird, Samba and Varnish [lost data](bugs/move-makes-a-server-take-its-file-for-another.md) for the same reason, and the dry run had called them live. A cure for one program at a time would not end that.

| Option | Why it was or was not chosen |
|---|---|
| Change every copy of the pair | Two small numbers in a row are also ordinary data, which that would damage in silence. |
| Change every whole `struct stat` of an open file | It would cure Varnish. But a program may also have the bare pair, as the key of a table, and the two would then disagree: gnulib's `fts` aborts on that. It was only reasoned through. |
| Refuse for any copy of the pair in memory | Every `fstat` leaves one on a stack, or in a collector's heap. It was not measured. |
| **Refuse for a copy in a place that shows it is kept** | Chosen. Those are the name or contents of writable shared memory, and, in the heap of `brk`, a whole `struct stat` or the pair beside its descriptor's number. |

It caught all four servers. Of 21 rows of the census it refused none: Redis, memcached, MariaDB, PostgreSQL, etcd, NATS, nginx (twice), HAProxy, Varnish without its logger, BIND, Apache, PHP-FPM, gunicorn, uWSGI, Tomcat, sshd, supervisord, rsyslog and two kinds of `tail`. The other rows were not run.

The dynamic loader's list has a public start and can be verified against the mapped files, so it is [changed instead](bugs/move-makes-dlopen-give-another-library.md), as SQLite's records are.

The search is no proof. It misses numbers that are:

- of a file that is not open, or of a directory;
- only in a `struct stat` in the heap of a process that [has Perl's interpreter](bugs/perls-last-stat-stops-a-move.md);
- in an interpreter's objects, a collector's heap, a thread's arena or a file that is not mapped;
- both under 256, as for the first files of a tmpfs, unless they are in a `struct stat` or a name;
- beyond its budget, which is 64 MiB each of shared memory and of heaps, and 8 and 2 MiB for what begins during the copy. It takes the smallest areas first.

No new attempt was made at keeping the numbers. A file system for each volume, on a device whose number the cluster reserves, would do that for volumes, but not for Varnish's tmpfs.
