# A cancelled drain hid the tasks that it had lost

**Found by** an independent test of suspected faults in containers and commands.

**Symptom.** A drain lost ten tasks and was then cancelled. It exited 5, which says that the tasks run where they did, and its
last line had no count (`cancelled-drain-hides-its-losses`).

**Cause.** The command looked at the counts only after a success. The store and the Go client gave them all along.

**Fix.** An aborted drain with losses exits 6, with both counts and the reason for its end. An unknown outcome stays exit 4,
since that tells the caller to resume.

**Test.** `TestAnAbortedDrainDoesNotHideItsLosses`. The script now holds.

**Cost.** None.
