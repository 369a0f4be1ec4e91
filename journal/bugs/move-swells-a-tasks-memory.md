# A move made a task larger, and its limit then killed it

**Found by** a trial of real programs, and a trial on a stock Debian.

| How it showed | Before | After one move |
|---|---|---|
| `gunicorn --preload --threads 2`, four workers (`move-multiplies-forked-workers-memory`) | 167 MiB | 812 MiB, and killed at its next peak |
| One page in each 2 MiB, on a target whose huge pages are `always` | 8 MiB | 264 MiB |
| uWSGI | 35 MiB | 94 MiB |

Nothing compared a copy's size with its source's, so every cause was silent.

## The rule, and where it is kept

A move may add a sixteenth, or 64 MiB; under a limit, at most a sixteenth of that and half of what is left (`precopy/footprint.go`).

1. **Carry.** Shared pages go to pools (`pool.go`), and sparse areas get no huge pages (`holder.go`, `sparse.go`).
2. **Refuse.** `CheckSharing` counts what each way of moving would keep shared, before the freeze and in a dry run (`forecast.go`).
3. **Compare.** The target measures the stopped copy. This alone stopped the script's move, with "takes 812 MiB where the task has 167", when the forecast was still wrong.

Sharing is measured only in a tree whose processes, but for the largest, have more than the allowance. A single process costs one more read of its `status` at each end.

## Forked memory

**A wrong guess.** The report said that CRIU shares only areas with equal bounds, and that threads change those. So did the first forecast, and it passed gunicorn. But its bounds *are* equal.
`prepare_cow_vmas_for` steps through both lists in turn, and passes over an area if only the child has one just below it. A thread's stack is such an area. Releases 4.2.1 and 4.3 both do so.
The source now gives the parent's image an unmapped entry there (`pairing.go`). That keeps gunicorn at 167 MiB where pools cannot be had: on Linux before 6.7, and towards a host of 0.6. Each process's pages are still sent in the freeze.
An independent test then found a second miss: once CRIU has dumped a descriptor of a mapped file, later mappings of it get another id, and are not paired. Those now take the parent's id.

Only a fork shares anonymous pages, and every restored process is forked from the CRIU that holds the arena. So the question was how to give each process its own differences.

| Option | Verdict |
|---|---|
| Cut the areas in CRIU's images until all bounds agree | Not built. A child's pieces would come from different mappings and never merge, so a later `mremap` fails. All copies would still be sent in the freeze. |
| `mremap` each process's own pages over the shared ones | Not built, for the same reason, and it makes an area of each written page. |
| A memfd that all map privately | Wrong after `MADV_DONTNEED`, as [precopy.md](../precopy.md) says. |
| `UFFDIO_MOVE` from the arena | Not built. It needs pages that no other process maps, and all have the arena until CRIU lets them go on. The first waits for the others, so a barrier would deadlock. |
| Children borrow from their parent | Not built. Pages that the parent has since rewritten or freed would be copied for every worker. |
| **One supplier for each address, elected by frame; own pages copied over** | **Chosen.** |

- **The roles have no history.** Each round reads the frames from `pagemap` and elects again, and the last does so while nothing runs. A page is borrowed only if its frame is then the supplier's, whose tracker vouches for the bytes.
  The kernel may migrate pages even then, so the frame that was read first is read again.
- **Own pages wait in a file, and not in the arena.** There they would be charged to the container twice until the last process was done.
- **Runs are cut only where Linux could never merge,** by `anon_vma` and offset. So a worker's own heap beside the shared one is inherited, and not copied. A piece joins a pool if it shares over 1/32 of its pages.
- **The freeze takes on the rest:** small processes, a fork of the last moment, and trees with `O_DIRECT` or io_uring. They need no userfaultfd, since all their pages go in the last round. So a move no longer waits for a snapshot's fork to end.
- **Shared pages stay small** unless the source's were huge. A huge page stays whole while any process has a part of it, so each later write would cost a page more.
- **Written pages of a file** cannot come from the arena. They were patched into each process, so a tree that shares much now leaves them to CRIU.
- **Several generations** can share different pages at one address, and a pool keeps one. If the forecast says that CRIU does better, CRIU gets the tree.

## Huge pages

| Option | Verdict |
|---|---|
| `MADV_NOHUGEPAGE` on the arena | No call takes that flag off again, and it forbids the collapse. |
| `PR_SET_THP_DISABLE` in the restorer throughout | It forbids the collapse too, which takes a freeze of 1 GiB from 150–220 ms to 80. |
| **That setting, lifted while whole blocks arrive** | **Chosen.** A change waits for the puts under way. It is done on every machine, so that every test runs it. |

That first let whole blocks and lone pages take turns. Its test failed once in 50 runs, with 4 MiB too many, presumably since `khugepaged` had come by while huge pages were on.
So a round now sends its whole blocks first, and where the setting is `always` they stay off after the first lone page. Memory that a task gains in later rounds then has small pages there.

CRIU's own pages swell in the same way. Where any size of huge page is `always`, its images say that they are off, and each restored process is given its setting back.
The test machines cannot show that swelling, so the test shows the target another setting, and checks only what it gives back. `khugepaged` may later fill a moved task's sparse areas, as it would any process's on that host.

## Cost

Five moves each through the rig of `tests/memory`, on four cores of a busy machine with no stolen time. Freezes are in ms.

| Program | Before | After |
|---|---|---|
| One process of 25 MiB | 41–56 | 43–51 |
| One process of 1 GiB | 46–52, and once 197 | 46–65 |
| 512 MiB shared by five, and 85 MiB in each worker | 4,772, and it grew from 854 to 2,818 MiB | 317–560, and it stayed |
| 41 processes of 1 MiB, with differing bounds | 470–634, and 47 MiB sent | 674–795, and 12 MiB sent |

Real programs under Podman and load, with two moves each. The earlier figures are the operator's, on three cores.

| Program | MiB, and after each move | Freeze, ms | Earlier |
|---|---|---|---|
| nginx | 3, 3, 3 | 207–247 | |
| PHP-FPM | 8, 9, 9 | 291–309 | |
| uWSGI | 36, 37, 37 | 286–311 | It grew to 94 |
| Celery | 90, 90, 90 | 342–343 | |
| gunicorn | 82, 86, 86 | 261–280 | |
| gunicorn `--preload`, 400 MiB, limit 1 GiB | 451, 462, 480 | 511–512 | Each restore was killed |
| gunicorn `--preload`, 1 GiB | 1,084 throughout | 712–785 | Frozen for 13.3 s |

In a freeze of 390 ms for the five that share 512 MiB, 110 are the dump beside the last comparison of frames, 130 are five forks of small pages, 75 the overlays and 30 the measurement. A standby process could do the forks before the freeze.

## What is left

- Pages that processes have at different addresses, as after a worker's `realloc` of a large shared array, or that KSM has merged, are not kept shared. Such a task is refused if that matters.
- A source of 0.6 neither foresees nor measures. Its target adds the unmapped entries, which took one such move from 516 MiB to its old 116, but cannot help where the bounds or a file's ids differ.
- A target still reserves a shared page once for each process, as its fallback needs.
- A target that cannot bequeath pages is not foreseen. There the comparison aborts the move, after its freeze.

**Tests.** `forks_amd64_test.go` and the `preloads` rows of `TestRandomMovesChangeNoByte` in `tests/memory`, `TestOnlyDenseBlocksGetHugePages`, and `TestARestoreWithoutHugePagesGivesTheSettingBack`.
