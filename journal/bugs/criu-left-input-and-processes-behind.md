# A CRIU move left a container's input and some of its processes behind

**Found by** an independent test of the clients and connectors.

**Symptom.** `seq 200 | runc run box` was moved after 60 lines, and took that for the end of its input (`criu-drops-a-containers-unread-input`).
A job that `runc exec` had started was killed with the source's copy (`criu-kills-a-containers-exec-processes`). Both moves committed.

**Cause.** Programs had a check for each, and containers had neither. runc dumps only the tree under the first process, and gives the restored copy new pipes.

**The same mistake elsewhere.** A program's check looked only at the bytes in the pipe. A consumer that is faster than its producer has an empty pipe nearly all the time,
so it moved, and saw an end that was not there. The manual even said so.

**Fix.** A move aborts unless the input has ended and been read. A container's input is the pipe that runc names among the images, since a shell may have moved it to any descriptor.
A move also aborts if `runc ps` lists a process outside the tree.

**Tests.** `TestCRIULeavesNoInputOrProcessOfAContainerBehind` and `TestUnreadInputIsRefused` fail without the fix.

**Cost.** One more call of runc in a container's freeze. A task whose input stays open and is never read cannot move; the abort says to use `</dev/null`.

**POSIX message queues** were left behind in the same way, as the same test found later (`criu-move-drops-posix-message-queues`). Only System V objects were looked for.
A queue now aborts a program's move too (`TestAPOSIXQueueIsRefused`).
A container that does not mount its queues lost them too (`criu-drops-a-containers-message-queue`), and gets the same check.
