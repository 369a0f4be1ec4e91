# A move tears a line of a file in `/proc`

**Found by** an independent review of the design.

**How it shows.** A program that is in the midst of reading `/proc/self/smaps` gets half a line after a move (`move-tears-a-line-of-a-proc-file`).

**Cause.** The kernel remembers which record it gives next. A copy of the open file can only be given a byte offset, and the target's text has other lengths.

**Still open.** No fix was built. These were reasoned through:

| Option | What stands in its way |
|---|---|
| Stop again, and at last refuse, while such a file is partly read | Monitors keep such files open for good, read some of the text, and rewind later. Nothing in the kernel tells those from a reader that will go on, so they would never move. |
| Stop twice, and go on if the offset has not changed | A reader that had no processor in between passes for an idle one. It would make the fault rarer, and no more. |
| Seek to where the target's text has the rest of the same line | The rest of a line with an inode number or a counter need not be there. |

**Test.** The script is expected to fail.
