# A router that was removed during a restore can register again

**Found by** an independent test of the [fix for routers that a census missed](router-that-a-restore-missed-stays-unlisted.md), which brought it. It is open.

**How it shows.** A router restarts after the backup, is cut off through a restore in which the others have no table, and is removed meanwhile. When its link returns it is listed again (`removed-router-returns-after-a-restore`).

**Cause.** The router knows only when this process first saw itself listed. That lies in the census's blind spot, so it takes the removal for the census's doing.

**Why the fix stays.** The router that returns is current and sound. One that is silently unused, which was the old bug, does more harm. No cure was built.
