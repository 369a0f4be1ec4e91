# Programs that 0.5 started kept that release's losses after the upgrade

**Found by** an independent test of upgrades under load.

**How it showed.** After `perch upgrade finish`, a daemon's cold move lost what it had synced at its stop, and a program with an SQLite database never moved live, though a dry run said that it would.
Scripts of twelve more fixed bugs failed when 0.5 started their programs.

**Cause.** The source's work is done by the program's supervisor, which is process 1 of its PID namespace and outlives every agent.

**Fix.** Three files named `release05.go` do that work from outside.

| Where | What |
|---|---|
| The source's agent | A later supervisor's socket has the sticky bit. For any other, a dry run starts an audit, and a move starts one before the copy and one after. |
| The audit | It is a process with a copy of the supervisor's mounts. It gets the record of files by asking as a peer, and runs today's listing, with all its refusals. It adds three for what today's code would carry. |
| The same, before a daemon's cold stop | It sets the access time of each file that the program has changed. 0.5's last round sees a new ctime, and reads the file again. |
| The source's agent, after the dump | It refuses an fcntl lock that a worker took through an inherited descriptor, which CRIU's image lacks. The audit foresees one that lasts. |
| The target | It renames the ghosts in the images. It finds SQLite's records in the restored memory, takes the old numbers from them, and judges by the dumped registers whether a thread had any in hand. |

**Rejected, all on paper.**

- Making the supervisor execute today's binary takes ptrace, and loses its record, recipe and buffered output.
- A second supervisor cannot be the program's parent, and the first would take a cold stop for the task's end.
- Refusing all such programs, as those of 0.4 are, would block every drain of the upgrade.

**Tests.** `daemon-of-0-5-loses-synced-writes-after-the-finish`, `sqlite-of-0-5-never-moves-live`, `holds-programs-of-0-5-lose-nothing`, `holds-busy-sqlite-of-0-5`,
`worker-of-0-5-loses-its-lock-after-the-finish`, `holds-late-lock-of-0-5-is-kept`, `holds-real-programs-through-an-upgrade` and `TestATargetRecoversOneRecordOfAFileButNotTwo`.

**Cost.** Such a move lists the files twice more, outside the freeze. A daemon's cold stop hashes all that it has ever changed. The search for SQLite's records is in the freeze, and a busy program may need several tries.
None of that was timed. The audit cannot know that a target shares a local disk, so it refuses between two hosts of one machine too. No format changes.

[Some losses remain](first-move-from-0-5-has-some-of-its-losses.md).
