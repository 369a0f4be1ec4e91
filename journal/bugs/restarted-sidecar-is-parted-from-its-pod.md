# A restarted container no longer shared its moved pod's memory or clock

**Found by** an independent review of the design.

**How it showed.** A container of a moved Podman pod was restarted. It got an empty `/dev/shm` of its own, and the new host's uptime, which was a day from its siblings'.
The scripts are `restarted-sidecar-loses-its-pods-shared-memory` and `restarted-sidecar-has-another-clock`.

**Cause.** Podman clears `ShmDir` in a record that it restores. The running copy uses the source's configuration, so that shows only at the next start. And only an exec was given a moved container's clocks.

**Fix.** When `perch-runc` creates a container in a network namespace where others run, it gives it their clocks, under any runtime. If the container joins a sibling's IPC namespace and has a `/dev/shm` of Podman's making, it gets the sibling's (`wrapper/joining.go`).

**Cost.** Each start reads the machine's records once more.

**Tests.** The scripts, under both engines.
