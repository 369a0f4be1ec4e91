# A cold move's stop failed a health check, which ended the container

**Found by** an independent test of the runtimes, with `cold-moves-stop-fails-a-health-check-and-ends-the-container`. No release had it.

**How it showed.** A Podman container with `--health-on-failure` took some seconds to stop. Its cold move aborted, the container stayed stopped, and its task was deleted.

**Cause.** Podman does not know of a cold move's stop, so it went on checking a server that had stopped listening, and then killed it. Since 7c3c8f64 a kill during the stop counts as the owner's, which aborts the move and leaves the container stopped.

**Fix.** Once a container has had the move's signal, `perch-runc` refuses any signal from `podman healthcheck run`, and leaves no mark. So the container also keeps the whole of its stop timeout.
To pass the checks unrun would have missed one that was under way at the signal.

**Through Podman's API service** a check still passed for the owner at first, since it was known by its command line, and the service runs owners' commands too. The author of the first fix saw that.

| Option | Verdict |
|---|---|
| Refuse every signal from the service | An owner's `stop` ignores the failure of its signal, so it would succeed and be undone. |
| Pass any exec of the check's command unrun | An owner may run that very command, and would get a false success. |
| **Let each failed check account for one signal** | Chosen (`wrapper/health.go`). Podman logs a check before it acts, so `perch-runc` reads that log. |

If an owner's signal comes between a check and its action, the owner's is refused and the action's counts instead. The container then stays stopped, as the owner wished.

**Cost.** One `podman info` before the stop, for a container with `--health-on-failure`.

**Tests.** That script, also with `ACTION=restart`, `TestAHealthCheckIsToldFromAnOwnersCommand` and `TestAColdMoveTellsAHealthChecksSignalFromAnOwnersInPodmansService`.
