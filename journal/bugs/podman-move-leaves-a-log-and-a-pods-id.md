# A Podman move leaves a log with its own path behind, and changes a pod's id

**Found by** an independent test of the runtimes, and a review of the manual's caveats. A log with its own path now moves. A log in journald, and the id, are open.

**A log with its own path.** With `--log-opt path`, `podman logs` was empty after a move. We had left that file alone, lest its copy overwrite another's at the same path on the target.
That was a wrong guess. Podman 4.3 and 5.8 both reset the path of a container that they restore (`initContainerVariables`), so the target's container has always logged at the usual path. The file is now copied there, as any `k8s-file` log is, and the source keeps its own.
A target whose Podman kept the chosen path would refuse the move. Whatever reads that path still misses the later lines, since Podman has no command that sets it again.

**A log in journald** stays in the source's journal, where `journalctl CONTAINER_NAME=NAME` still shows it. These options were weighed on paper, and none was built:

| Option | Why not |
|---|---|
| Send the lines to the target's journald | They would all get the time of the move, a log shipper would send them a second time, and journald's rate limit would drop those beyond 10,000. |
| Give the target's container a `k8s-file` log | Whatever reads the journal would miss all later lines. |
| Write a journal file with `systemd-journal-remote` | It keeps times and fields, and is the one to build. It needs another package on every host. The lines of the copy's last seconds reach the source's journal only after the freeze, when the hosts no longer talk. |

**The id.** Podman exports no pod, and `pod create` takes no id. So a moved pod is known only by its name. Its containers keep their ids, but for the infra container.

**Tests.** `TestALogAtAChosenPathMovesAndOverwritesNothing` and `podman-move-leaves-a-log-with-its-own-path`. `podman-move-leaves-a-log-in-journald` and `podman-move-changes-a-pods-id` are expected to fail.
