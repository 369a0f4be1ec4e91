# An aborted cold move left failed health checks that ended the container

**Found by** an independent test of the runtimes, with `aborted-cold-move-leaves-failed-health-checks-that-end-the-container`.

**How it showed.** Three health checks failed while a cold move stopped the container. The move aborted, one more check met the restart, and `--health-on-failure kill` ended it.

**Cause.** Podman's start sets the health to `starting`, and keeps the count of failures in a row. A move that commits was not affected, since the target has no history.

**Fix** (`podman/health.go`). Before an abort starts the container, it sets that count to zero in Podman's `healthcheck.log`. Podman has no command for that.

**Cost.** One `podman inspect` in each aborted cold move, and a `podman info` if a check has failed.

**Tests.** That script, and `TestAnAbortedColdMoveForgetsTheHealthChecksThatItsStopFailed`.
