# A container stays stopped if its agent is killed during a cold move's stop

**Found by** an independent test of the latest fixes. 0.5 has it too.

**How it showed.** The source's agent is killed and restarted while a container takes some seconds to stop. The move aborts, the container finishes stopping, and nothing starts it.
Under containerd the store still calls its task running. Under Podman the task is deleted.

**Cause.** `startAgain` takes a container that has had its signal but still runs as needing no start, and settles the note. Only the dead agent was seeing it to its end.

**Still open.** No fix was tried.

**Tests.** `agent-killed-in-a-cold-moves-stop-ends-the-container` is expected to fail.
