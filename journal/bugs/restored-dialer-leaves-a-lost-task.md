# A crashed dialer still left a lost task (partly open)

**Found by** reading the fix for `crashed-dialer-leaves-a-lost-task`. Both cases were shown by unit tests only.

**In mid-move, fixed.** A program crashed while a drain tried to move the task of its dials. The move's end lost the task without asking whose it was. It now deletes it:
`TestADialerThatAMoveLosesIsDeleted`. That costs nothing, and begins with cluster version 0.6. It needs one host's word, so the task is still lost if both are gone.

**After a restore, open.** A host's account does not say which of a program's tasks listen, so the store takes each that its backup lacks for a listener, which it must not delete.
A fix needs a new field in the account, and was not built. `TestADialerThatARestoreFoundIsDeletedAtItsCrash` is expected to fail.
