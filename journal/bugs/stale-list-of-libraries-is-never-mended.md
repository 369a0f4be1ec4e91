# A list of libraries that 0.7 had left stale was never mended

**Found by** an independent test of the changes to moves.

**How it showed.** A program was moved by 0.7, and back by this release. `dlopen` then gave another library for 6 of 20 modules (`move-back-after-a-move-by-the-last-release-gives-another-library`).

**Cause.** The source found the place of the numbers in an entry by looking for those of the entry's own file. After a move by 0.7 no entry has them.

**Fix.** If none has, the place is found by the fields before it. In glibc those are the scopes, two of which point into the entry itself. In musl they are the start and length of the library's mapping.
To run the task's loader afresh was rejected, since the mover would then run the task's code.

**What it costs.** Nothing that can be measured. The fallback knows two private layouts, and finds nothing in any other.

**Tests.** `TestTheLoaderLearnsItsLibrariesIDs` spoils every entry, and compares the two ways for both loaders. And the script.
