# An inspection through Podman's service kept a container from moving

**Found by** an independent test of the connectors, with `podman-api-inspect-keeps-a-container-from-moving`. No release had it.

**How it showed.** A monitor inspected a container through `podman system service`. The move then waited 30 s, and aborted with "`podman cp` is still copying files".

**Cause.** [The guard against `podman cp`](move-loses-a-file-of-podman-cp.md) takes a write lease on the bundle's `config.json`, and took a refused lease for a reader that would soon finish. Podman 4.3 to 5.8 never close that file in `specFromState`, so the service has it open until a garbage collection.

| Option | Verdict |
|---|---|
| Go on without the lease | Not built. A copy that began in the freeze would be lost. |
| Take a read lease | Not built. That holds back only writers. |
| **Replace the file by an equal one that is leased already** | Chosen. |

**Fix** (`podman/copies.go`). A copy opens the container's mount namespace before it opens the configuration. So one that has the old file is found by the search for that namespace, which follows, and any later one waits for the lease.
A file that is half written, or that Podman has replaced meanwhile, is left alone, and tried again.

**Cost.** One small write and a rename before the freeze, and only if the file is open.

**Tests.** The script, `TestAConfigurationIsLeasedThoughAnotherHasItOpen`, and `TestAnOpenConfigurationIsNoCopyAndLetsNoCopyThrough`, which also copies through the service in the freeze.
