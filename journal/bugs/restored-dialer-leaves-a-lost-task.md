# A crashed dialer still left a lost task

**Found by** reading the fix for `crashed-dialer-leaves-a-lost-task`.

**In mid-move.** A program crashed while a drain tried to move the task of its dials. The move's end lost the task without asking whose it was. It now deletes it:
`TestADialerThatAMoveLosesIsDeleted`. That costs nothing, and begins with cluster version 0.6. It needs one host's word, so the task is still lost if both are gone.

**After a restore.** A host's account did not say which of a program's tasks listen, so the store took each that its backup lacked for a listener, which it must not delete.
The account now marks dialers, with a bit that earlier releases ignore on a running copy. The tests are `TestADialerThatARestoreFoundIsDeletedAtItsCrash` and `restored-dialer-leaves-a-lost-task`.
