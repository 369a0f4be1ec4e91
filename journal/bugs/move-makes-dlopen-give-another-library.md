# After a move, `dlopen` gave another library

**Found by** an independent test of real servers.

**How it showed.** A Python service with its packages in a volume moved away and back. Then 8 of its 15 later imports failed (`move-back-makes-dlopen-give-another-library`).

**Cause.** The dynamic loader knows each library by its device and inode numbers. ext4 gave the freed numbers to the new copies in another order, so a library that was not yet loaded had those of one that was.

**Fix.** A move writes the copies' numbers into the loader's list, under both engines. The source follows `DT_DEBUG` to the list, and finds the offset of the numbers in an entry by looking for those of the entry's own mapped file. The target writes there, for every library.
To keep a copy from taking an old pair was not built: a file that the task makes later could still take one.

**Tests.** `TestTheLoaderLearnsItsLibrariesIDs`, and the script under both engines.

**Cost.** Each dynamically linked process has its list of areas read once more at each host in the freeze. The pages of the list stop being shared with its parent, which [got a task killed](move-unshares-the-loaders-pages.md).
A list that a move by 0.7 had left stale [was not mended at first](stale-list-of-libraries-is-never-mended.md). Libraries in other namespaces of `dlmopen` are not.
