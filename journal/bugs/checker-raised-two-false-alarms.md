# The record checker called two waits stalls that the guarantees allow

**Found by** an independent check of clients' records, in 2 of 26 rounds (seeds 870202 and 870205). The 26 had 698,256 calls, 50,916 moves, 37 restores and 14 vouches, and [one real stall](tcp-stalls-after-an-agents-restart-and-moves.md).

**Cause, and fix.** Both are in `late()`.

| What it missed | What it now excuses | What it still reports |
|---|---|---|
| A router that missed a task's creation or restart is unusable while it reaches nobody who knows of it. | A restore, vouch or power cut, if every router was out of the store's hearing from the commit until then. It ends when the sender's host has an entry. | The same wait if one router heard, if any replica still runs, or if the sender had an entry. |
| An echo task keeps no journal, and was taken to run from its commit. | The time from the commit for which its host could get no order. It ends at the task's first echo. | A cut from the store that begins later, or one after an echo. |

A fault that begins within 250 ms of the commit counts as having caught its news on the way.

**Test.** `PLANT=1` catches all 36 plants of a whole history, and all 52 of the other kind. `stall_without_the_store` is new in both.
The first records were not kept, and a seed does not fix the timing, so neither alarm came again. The causes are taken from the finder's note.
Instead eleven made-up waits were put to `late()` over a real record: the three that the guarantees allow were excused, and the eight near misses were reported.

**Cost.** None to the product.

## The first excuse was taken out again

A second reader found `unroutable()` looser than the guarantee. It excused a task born within a restore or vouch, though replicas serve for part of those spans. It took a router that was cut only from the store
for deaf, though hosts relay for it. And a sender with no journal never had an entry.

The record does not say what a router knew or could reach through a host, so no exact excuse can be drawn from it. Such a wait is reported again, and needs a reader. Whether the first alarm was false is not known.

The second excuse had the first of those mistakes too. It now ignores a fault of the store that began over 250 ms before the commit was heard of.

The new plant `stall_with_no_entry` was missed with the old excuses, and is caught now.
`PLANT=1` with `-faults none` catches all 37 and all 53. Over a record with restores, `safe_rack_runs` and `lost_in_a_move` were missed, and one plant wrote a malformed address; those are not mended.
