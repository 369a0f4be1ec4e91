# The lock on mounts, in a freeze

## The problem

In a calm drain of 100 containers on one machine, the median freeze was 40 ms, and each run had several of 200 to 540.
In the 13 longest of one run, the pages had been sent by 45 ms. The rest was in the last round of files, at either end, and in the checks of a standby's mounts.

A trace of every uninterruptible sleep of a mover, over 24 s of that drain, named one lock: the kernel's `namespace_sem`, which all mount namespaces share.

| A mover slept in | Times | In all, s | Longest, ms |
|---|---|---|---|
| A read of a table of mounts | 19,501 | 141 | 95 |
| The close of a detached mount | 1,433 | 16 | 101 |
| `open_tree` | 739 | 7 | 81 |
| `mount`, `move_mount`, `pivot_root` and `umount` | 1,262 | 12 | 967 |

A table is read a page at a time, and each page takes the lock. By reading the code, a freeze so takes it about twenty times in turn. The kernel gives the lock to a waiting reader as it wakes that reader.
A preparation is light, and its threads waited for a core about five times as long as they ran. So each held the lock for milliseconds before it read a byte, with a writer and then the freeze behind it.

## The options

The scenario was `container-rack` with its traffic, and a third of its memory. The builds ran in turn on an otherwise idle machine of 32 threads, with the stamps on. Each cell has seeds 61012 and 61013.

| Option | Cores stolen | Freezes, ms: median | p90 | Longest | Worst group's p99 stall, ms | Drain, s |
|---|---|---|---|---|---|---|
| None | 1.37; 0.08 | 53; 46 | 144; 164 | 209; 217 | 364; 341 | 34.0; 31.4 |
| A freeze uses the machine's table from the round before | 0.64; 0.06 | 43; 34 | 115; 91 | 219; 190 | 474; 440 | 34.3; 28.7 |
| A mover has a freeze's weight while it reads or changes mounts | 1.74; 0.04 | 43; 33 | **72; 56** | **119; 118** | **1,487;** 301 | 32.4; 25.3 |

The weight gains more, and changes no check. The old table would miss a new mount, and leaves the reads of the container's and the neighbours' tables in the freeze.

**It does not shorten the worst stall,** which is the busy redis's wait for a core in the midst of its copy. The run with 1,487 ms lost the most time to the hypervisor, and nearly every group stalled in it. The weight may have had a part in that, since it also lifts the mover's copy for those moments.

## Why neither is in the product

The weight was committed as "Give a mover a freeze's weight while it holds the lock on mounts", and removed by the next commit. `full-host` has no such queue, and its worst stall was longer with the weight in each of three pairs.
The fault scripts had not been played with it either. It is worth bringing back once they have, and once more pairs have shown whether that cost is real.

| `full-host`, seeds 61031 to 61033, in turn | p99 stall, ms | Median freeze | Drain, s | Cores stolen |
|---|---|---|---|---|
| Without | 40, 42, 36 | 19, 18, 19 | 8.7, 8.0, 8.2 | 0.05, 0.01, 0.02 |
| With | 44, 53, 41 | 19, 19, 18 | 8.3, 8.7, 8.4 | 0.02, 0.02, 0.02 |

An idle mover has an empty root, so that commit sets its weight through the directory that it has open.

The benchmark's six hosts share one kernel, and so one lock. A real host has only its own movers in that queue, and should gain less. That was not measured.
