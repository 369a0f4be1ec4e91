# A drain restarted a program that its target could not start

**Found by** an independent test of the operator's tools.

**How it showed.** A server had been started in a directory that only its host had, and had left it at once. A dry run called it `cold`. The drain stopped it three times, and moved nothing: `drain-restarts-a-program-that-its-target-cannot-start`.

**Cause.** A move makes a program's working directories on the target. A cold move starts the program in the directory of its first start, which was not among those.

**Fix.** A cold move treats that directory as a working directory too (`files.Task.StartDir`), so the target has it before the program is stopped. The files that the program has read there are checked as before.

**Not chosen.** To refuse the move, and to tell the dry run. A home directory that a server never used would then keep its host on.

**Cost.** The target keeps an empty directory.

**Test.** The script.
