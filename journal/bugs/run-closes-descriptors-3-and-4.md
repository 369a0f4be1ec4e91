# `perch run` closed its program's descriptors 3 and 4

**Found by** an independent test of the clients and connectors. The release does not have it.

**How it showed.** `perch run -- prog 3>log` exited 0, and the log was empty. Descriptors from 5 up worked.

**Cause.** The supervisor's listener and lifeline had the fixed numbers 3 and 4, and displaced the caller's.

**Fix.** For a program that CRIU cannot move, the caller's descriptors keep their numbers, and the lifeline takes the first free one, which the spec names.
A program that can move still gets none above 2, because no restore could give them back; the manual now says so.

**Test.** `TestAProgramInheritsItsCallersDescriptors`, and the script `run-closes-descriptors-3-and-4`. The test first failed with the fix in place, since it had itself inherited a read-only descriptor from its shell. It now closes all that it looks at.

**Cost.** None.
