# A container that started just before the freeze was not seen

**Found by** a reading of the checks of owners.

**How it showed.** In a test, a container mounted the task's directory after the last round, on either host, and the move committed. That parts or joins the two.

**Cause.** The freeze went by the last round's look. A process that the first look met was also taken for settled, though it might be a container that had yet to change its root.

**Fix.** In the freeze both hosts read the mounts of new processes, and ask new programs for their volumes. A process counts as new for 2 s from its start.
Those in the task's network namespace are left out, since a dump copies the task's mounts. Open files are not looked at then, since the dump holds them all.

**Tests.** `TestAContainerWithTheSamePathIsSeenWheneverItStarts`, `TestAContainerThatWasHalfMadeAtTheFirstLookIsSeen` and `TestAProgramThatStartsJustBeforeTheFreezeIsSeen`.

**Cost.** The last round took 12 to 21 ms more on each host, in three runs on a saturated machine with 1,100 processes, many of them new. A quiet one was not measured. A task with no local volume or bind mount pays nothing.
