# Short-lived directories aborted a move

**Found by** an independent test of live moves. 0.5 has it too.

**How it showed.** On ext4, over half of the moves of a program that kept making and removing directories aborted with "cannot allocate memory".

**Cause.** `open_by_handle_at` gave `ENOMEM` for a removed directory. We take that to happen while its inode number is being given to a new file, but did not trace the kernel.

**Fix.** The call is repeated for up to 5 s. The error is never taken to mean that the directory has gone.

**Test.** `passing-directories-abort-a-move`. **Cost.** A millisecond for each repeat.
