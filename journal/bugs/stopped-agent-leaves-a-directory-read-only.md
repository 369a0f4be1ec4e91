# A cover outlasted its move

**Found by** an independent test of [the cover against `podman cp`](cold-move-loses-a-podman-cp-into-a-mounted-directory.md), which had caused it. No release had it.

**How it showed.** The agent was stopped as soon as its drain was safe, and the moved containers' directories could then be neither written nor deleted (`stopped-agent-leaves-a-directory-read-only`). By reading, a rename of a directory above a cover would strand it too, which a test then showed.

**Cause.** Only the sweep lifts a cover, once Podman has removed the container, and a stop did not wait for that. The sweep looked for the cover at its first path.

**Fix.** An agent that stops waits for the removal of containers that have left and may have covers, for as long as one goes in every 5 s. Each cover's mount id is noted in `/run` before it is attached, and the sweep goes by that.

**Cost.** A restart just after such a move keeps the host's other tasks off the network for that much longer.

To lift the covers at the stop would be quicker, but a `podman cp` could then be lost again. So they also stay if the agent is killed, until it starts again or the machine reboots.

**Tests.** That script, and `TestACoverGoesThoughADirectoryAboveItIsRenamed`.
