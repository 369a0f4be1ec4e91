# A task that watches its files for opens moves only cold

**Found by** a reading of the refusals. It is open, and `watcher-of-opens-moves-only-cold` shows it.

**Cause.** The copy opens and reads each file while the task runs, and the task would act on those events, as in `move-fires-a-tasks-own-watches`. So the move is refused.

No fix was built. To copy only in the freeze would make that as long as the copy.
