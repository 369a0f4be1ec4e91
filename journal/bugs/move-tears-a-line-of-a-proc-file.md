# A move tears a line of a file in `/proc`

**Found by** an independent review of the design. It is fixed for the long files that programs read by lines, and open for the rest.

**How it showed.** A program that was in the midst of reading `/proc/self/smaps` got half a line after a move (`move-tears-a-line-of-a-proc-file`).

**Cause.** The kernel remembers which record it gives next. A copy of the open file can only be given a byte offset, and the target's text has other lengths.

| Option | Verdict |
|---|---|
| Stop again, and at last refuse, while such a file is partly read | Monitors keep such files open for good, read some of the text, and rewind later. Nothing in the kernel tells those from a reader that will go on, so they would never move. |
| Stop twice, and go on if the offset has not changed | A reader that had no processor in between passes for an idle one. It would make the fault rarer, and no more. |
| **Seek to where the target's text has the rest of the same line** | Built, in `move/part/lines`. |

**Fix.** The source reads the `seq_file`'s buffer, to learn what remains of the reader's line. Under either engine the target then moves the offset to the nearest place, within 8 KiB, where its own text goes on so. A read of a page or more usually ends with a line, and then any line's start will do.

**Cost.** The target's kernel makes such a file's text twice more in the freeze. A file whose reader has been told of its end costs nothing.

## What is left

- The rest of a line with a counter or an inode number need not be in the target's text. The offset then stays, and the line is torn.
- Only `maps`, `smaps`, `status`, `meminfo`, the files in `net` and a few more are covered. Others, such as `cgroup` and `mountinfo`, go by their reader's namespaces, so the mover's search would leave the host's text in them.
- Lines near the offset can be skipped or given twice.

**Tests.** `TestAMoveTearsNoLineOfProc`, which failed before, and the script under both engines. `TestAMoveTearsNoLineWithACounter` is expected to fail.
