# A nearly full tmpfs was rewritten in the freeze

**Found by** an independent test of the latest fixes. It came with [the fix for a copy that outgrows its container](tmpfs-file-emptied-in-mid-move-overruns-the-memory-limit.md).

**How it showed.** A container with a limit of 2 GiB had 1,850 MiB of idle files in a tmpfs. Its live move stalled a client for 2.2 to 2.6 s, against 0.1 s before.

**Cause.** The target put off charging a tmpfs that left under an eighth of the limit, up to 256 MiB, and then rewrote all of it in the freeze.

**Fix.** That margin is at most 8 MiB, which is for the helper and CRIU.

**Cost.** Less is kept for the container's own pages, which arrive after the first copy of its files. A tmpfs within 8 MiB of the limit is still rewritten.

**Test.** `nearly-full-tmpfs-is-rewritten-in-the-freeze`.
