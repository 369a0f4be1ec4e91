# A file that had lost its name, but not its count of links, held up a drain

**Found by** independent tests of files and of moves.

**How it showed.** A container could not move live while it used a file of its image that it had replaced, as after a package's upgrade. Nor could a task that had linked an open file to its real name and removed the first, as in a maildir.

**Cause.** CRIU takes a deleted file along only if `stat` counts no link. An overlay still counts the one in the image. For any other, CRIU wants to make a link of its own, which was not allowed.

**Fix.** For a container it may now try that. Linking a deleted file of the image fails, and CRIU then takes its contents along. The overlay's own inode, which counts no link, tells us beforehand that this will happen.

A real link must never be made: it would change the source's files during their last copy, and outlast a killed dump. So a file that has another name is declared external to CRIU, and the images are then given that name.
It is searched for from the old name outwards, within the container's mount or the program's own files, since only those are sure to arrive. A first version knew only volumes, and the random test at once found such a file in `/tmp`. The target needs no change.

**Still refused,** and named by a dry run: a program's file whose other name is neither beside the old one nor in the same directory of its own, or is not the program's; and one that 100,000 names do not reach.

**Tests.** `TestAFileIsCarriedByAnotherNameOnlyIfThatMovesToo`, and the scripts `holds-files-that-lost-a-name`, `replaced-image-file-stops-a-drain` and `file-published-by-a-link-stops-a-move`.
`holds-random-files-and-memory` no longer leaves such files out. `dry-run-misses-deleted-files` demanded the refusal, and now demands the move.

**Cost.** The freeze reads each process's list of mappings once more. `/proc` shows the name that was found for every descriptor of that file. A deleted file of the image takes room in the layer afterwards.
