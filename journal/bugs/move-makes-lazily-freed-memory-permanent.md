# A move made lazily freed memory permanent

**Found by** an independent test of containers' memory.

**How it showed.** A container with a limit of 300 MiB had given 200 MiB back with `MADV_FREE`. After a move by either engine it was killed at its next allocation, which it survived unmoved (`move-makes-lazily-freed-memory-permanent`).

**Cause.** Such a page keeps its contents until the kernel needs room. Both engines copied every page that was present, and the copy was ordinary memory.

| Option | Verdict |
|---|---|
| Leave out each page that `/proc/kpageflags` shows as anonymous, clean and not backed by swap | It would lose data. A page that the program has written again keeps those flags, and only the dirty bit of its page table tells. `pagemap` does not show that bit. |
| Advise the same pages again in the copy | It needs the same bit, and a new stream for each engine. |
| **Have the source's kernel reclaim those candidates, by `MADV_PAGEOUT`** | Chosen. The kernel drops the clean ones, as it may at any time, and makes the others ordinary pages again. Both engines then see an ordinary drop, so no stream changes, and the pages are never sent. |

**Fix.** `precopy.Sizer` does that before each round and in the freeze, if such pages are more than a move may neglect: a 32nd of the task or 4 MiB, and less near its limit.
To walk all pages costs too much for every freeze, so it first reads the cgroup's `memory.stat`, where such pages are on the lists of files' pages without being any file's. The first idea was the machine's counter `pglazyfree`, but that misses a page which is freed a second time.

The kernel passes over a page that several processes map. If lazily freed pages that a fork has shared are over a sixteenth of a container's limit, the move [is refused](shared-freed-memory-aborts-every-move.md).

**What it costs.** Each round and each freeze reads one `memory.stat`. A task that has such pages also pays a walk of its page tables, and after an abort it faults them in again.

**Tests.** `TestLazilyFreedPagesAreNotCopiedUnlessTheyWereWrittenAgain`, and the script.
