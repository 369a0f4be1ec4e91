# A container stays stopped if its agent is killed during a cold move's stop

**Found by** an independent test of the latest fixes. 0.5 has it too.

**How it showed.** The source's agent is killed and restarted while a container takes some seconds to stop. The move aborts, the container finishes stopping, and nothing starts it.
Under containerd the store still calls its task running. Under Podman the task is deleted.

**Cause.** `startAgain` takes a container that has had its signal but still runs as needing no start, and settles the note. Only the dead agent was seeing it to its end.

**Fix.** The wrapper's record of the container notes the stop before the signal, with its process and its time. An abort sees every such stop to its end, and asks for a start until a new record has replaced that one.

**Tests.** `agent-killed-in-a-cold-moves-stop-ends-the-container` and `podman-agent-killed-in-a-cold-moves-stop`.

**Cost.** One file in `/run`, and 100 ms in an abort under containerd. An agent that dies just after the signal may repeat it.
