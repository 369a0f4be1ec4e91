# A program that outlived a rotation left its task behind

**Found by** an independent review of the release's operation.

**Symptom.** The authority was replaced while a program ran. When it ended, `perch run` exited 0 and its task stayed `running`
(`run-outlives-rotation`).

**Cause.** `perch run` read the certificates once, and passes SIGHUP on to the program, so it could not be told to reload.

**Fix.** It reads them again before it deletes the task. `Cluster.Reload` would refuse, since three stages have passed.

**Test.** `TestATaskEndsWithAProgramThatOutlivedTheAuthority` fails without the fix. The script now holds.

**Cost.** None.
