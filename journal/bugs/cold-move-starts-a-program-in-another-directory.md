# A cold move started a program in another directory

**Found by** an independent test of the operator's tools, in 0.7.

**How it showed.** A program was started in a directory that had been entered through a link. After a cold move it ran in whatever the target had at the link's path, without its files.

**Cause.** Go's `os.Getwd` returns `$PWD` if that leads to the directory, links and all.

**Fix.** The recipe has the kernel's path. That cost nothing. A program that 0.7 started keeps its old recipe until it is started again.

**Test.** The script `cold-move-starts-a-program-in-another-directory` fails without the fix.
