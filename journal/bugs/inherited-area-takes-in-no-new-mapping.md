# An area that CRIU's process inherited takes in no new mapping

**Open.** After a live move under CRIU, a program maps over a part of an older area, or beside it. The two never become one, so an `mremap` across both fails with `EFAULT`. No byte is lost. A standby does not have this bug.

**Found by** CI. `TestStateIsCarried/new_divided_areas` failed once, with "the program has lost it".

## The cause

The restored process gets the pages that were copied ahead by a fork. Linux merges an area that has no `anon_vma` with a written one only if the written one is not a fork's child (`is_mergeable_anon_vma`, in `mm/vma.c`).

One of the test's seven ways to divide an area maps over its middle. Done before the freeze, that is harmless, since all three parts then come from the arena. It failed only if the freeze fell in the microseconds between the two calls of `mmap`.

| The test | Runs | Failures |
|---|---|---|
| As it was, on crowded cores | 199 | 0 |
| With 300 µs of rest after every call | 48 | 2. Each had one area apart: of that way, and begun before the move and finished after it. |
| Map and write, move, and then map over the middle | | Every run |

Our first guess was `precopy-keeps-a-new-mapping-from-merging`, at the source. It needs an area that is divided before its first write, and the test makes none.

## The attempt

No call takes the mark of a fork off an area, and `mremap` passes it on. So the pages must go to a fresh area, in the freeze. `UFFDIO_MOVE` does that with no copy, but refuses a page that has not been written since the fork (`EBUSY`), so `MADV_POPULATE_WRITE` must come first. A C program did both, and the new area then merged.

| For 1 GiB, three runs | `MADV_POPULATE_WRITE` | `UFFDIO_MOVE` |
|---|---|---|
| Huge pages | 0.2 to 0.3 ms | 0.3 to 0.4 ms |
| Small pages | 138 to 177 ms | 870 to 960 ms |

A second of freeze for each GiB of small pages would break the promise of 2 s for ordinary programs, to mend a merge that Linux does not give a forked child either. The arena has small pages wherever memory is sparse, or the target is short of huge ones. To move only areas that are all huge would cure few: a mapping's ends are seldom aligned.
Pages that several processes share could not be moved at all without a copy for each.

## The tests

`TestAnAreaThatWasCopiedAheadTakesInANewMapping` shows the bug every time, and is expected to fail. The row `replaced-part` of `TestEachKindIsCarriedInAContainer` holds a standby to the right behaviour.

Under CRIU, `new_divided_areas` now leaves out an area only if the move came between its mapping and the replacement of its middle. That is one area at most. All others count as before, and under a standby all do.
