# A program that ended while the store was away left its task running

**Found by** reading the code, while fixing [DEL during a move](del-during-a-move.md).

**How it showed.** `perch run` could not delete its task, and told the user to. The task stayed `running`, with its name taken.

**Cause.** It removed its record all the same, so the agent had nothing to clear up.

**Fix.** It leaves an intent, and the agent deletes the task once the store answers.

**Test.** `TestTaskOfAProgramThatEndsWithoutTheStoreIsDeletedLater`, which failed without the fix.

**Cost.** None.
