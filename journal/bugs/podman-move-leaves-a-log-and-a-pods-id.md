# A Podman move leaves a log with its own path behind, and changes a pod's id

**Found by** an independent test of the runtimes, and a review of the manual's caveats. **Both are open.** The options below were weighed on paper, and none was built.

**The log.** With `--log-opt path`, `podman logs` is empty after a move, and the lines stay on the source, as those in journald do. That path is the machine's, so the target's file may be another container's, or the same one on shared storage.

| Option | Why not |
|---|---|
| Copy it as the container's own | It would overwrite the other's log. A target of 0.5 would not expect it either. |
| Copy it as a bind mount | conmon has it open for writing on both hosts, which refuses the move. |
| Give the target's container the usual path | Whatever reads the chosen path would miss all later lines. |

**The id.** Podman exports no pod, and `pod create` takes no id. So a moved pod is known only by its name. Its containers keep their ids, but for the infra container.

**Tests.** `podman-move-leaves-a-log-with-its-own-path` and `podman-move-changes-a-pods-id`, which are expected to fail.
