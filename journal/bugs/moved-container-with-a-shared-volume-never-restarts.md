# A moved container with a shared volume could not start again

**Found by** CI, when `TestACopyIntoAnyCopiedMountFailsOrIsKept` ran with runc 1.4. No release had it.

**How it showed.** `podman restart` failed on the target: "bind mounts cannot have any filesystem-specific options applied".

**Cause.** [An earlier fix](move-refills-an-emptied-volume-from-its-image.md) gives such a volume the option `nocopy`. Podman 4 passes that on to runc at each start, where Podman 5 drops it. runc 1.1 ignores it, and 1.4 does not. A move itself uses the source's configuration, so only a restart showed it.

**Fix** (`wrapper/options.go`). `perch-runc` takes the option out of a Podman container's configuration.

**Test.** That one, with the recent runc.
