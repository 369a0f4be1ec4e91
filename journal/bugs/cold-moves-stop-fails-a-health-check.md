# A cold move's stop failed a health check, which ended the container

**Found by** an independent test of the runtimes, with `cold-moves-stop-fails-a-health-check-and-ends-the-container`. No release had it.

**How it showed.** A Podman container with `--health-on-failure` took some seconds to stop. Its cold move aborted, the container stayed stopped, and its task was deleted.

**Cause.** Podman does not know of a cold move's stop, so it went on checking a server that had stopped listening, and then killed it. Since 7c3c8f64 a kill during the stop counts as the owner's, which aborts the move and leaves the container stopped.

**Fix.** Once a container has had the move's signal, `perch-runc` refuses any signal from `podman healthcheck run`, and leaves no mark. So the container also keeps the whole of its stop timeout.
To pass the checks unrun would have missed one that was under way at the signal.

**Cost.** The check is known by its command line. One that is run through Podman's API service still passes for the owner. Podman's timers do not use the service.

**Tests.** That script, also with `ACTION=restart`, and `TestAHealthCheckIsToldFromAnOwnersCommand`.
