# The recovery after a power cut deleted files that were not the arrival's

**Found by** an independent test of programs under faults. The fix for `power-cut-leaves-half-a-volume` had caused all three.

An arrival does not sync each step of its journal. So after a power cut, a file was taken for its own by its birth time and mode.

| Script | What was deleted | Cause | Fix |
|---|---|---|---|
| `power-cut-after-an-abort-deletes-anothers-files` | A later program's file | The journal's removal was not synced, so the undo ran again. | It is synced. |
| `power-cut-deletes-a-targets-file-that-was-linked` | The target's own equal file | The arrival had given it a second name, and all names of such a file counted. | Only those of a file that it created count. A link to the machine's is journalled durably. |
| `power-cut-in-mid-move-deletes-anothers-file` | A job's file of mode 600 | It looked like an unfinished one. | The source lists each round's new names first, and the target syncs that list. No other name counts. |

**Test.** `TestARecoveryAfterAPowerCutSparesTheMachinesFiles`.

**Cost.** One more sync of the journal in a round that makes a name among the machine's files, the freeze's too. That was not timed. A source of 0.5 sends no list, and a listed name proves nothing: see [the sequel](recovery-guessed-whose-contents.md).
