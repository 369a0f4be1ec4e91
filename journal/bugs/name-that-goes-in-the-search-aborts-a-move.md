# A name that went during the search for it aborted a move

**Found by** CI. `holds-files-from-o-tmpfile` failed once: "the task uses the deleted file /layer/#3670385, which still has another name". The task ran on. Release 0.7 has it.

**Cause.** The check before the copy counts a file's names, and then seeks one, while the task runs. That program links a file, and removes the name 8 ms later. A removal between the two steps left a count of one and nothing to find, which was taken for a name that does not move with the task.

**Fix.** A file that seems an obstacle is judged again, through the same descriptor. One that has lost its last name can never get another, so the second count is final. The second search also finds a name that was renamed during the first.

**Cost.** A real refusal searches twice.

**Test.** `TestAFileWhoseLastNameGoesDuringTheSearchIsNoObstacle` removes the name at that very step.
