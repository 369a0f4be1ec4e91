# A move started a Podman container's `--timeout` again

**Found by** an independent test of the runtimes, with `podman-move-restarts-a-containers-timeout`.

**Cause.** conmon counts that time from its own start, and the target has a new conmon.

| Option | Verdict |
|---|---|
| Give the target's record the time that is left | Every later start would get that shorter time too. |
| Have the agent kill the container | It would outlive its time while the agent is down. |
| **Have the stand-in kill it** | Chosen. That process lives exactly as long as the container. |

**Fix** (`wrapper/deadline.go`). The source sends the time that is left with the record, so the hosts' clocks need not agree. A host of 0.7 ignores that field.

**What differs.** The end is late by the time that the target took to make the container, with any pull of its image. The exit code is 137, where conmon reports -1. A cold move starts the container afresh, and so its timeout too.

**Test.** That script.
