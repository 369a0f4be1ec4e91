# `nocopy` kept a container from starting under the last release

**Found by** an independent test of the connectors, with `nocopy-keeps-a-container-from-starting-under-the-last-release`. No release had it.

**How it showed.** In mid-upgrade, a container of Podman 4 with a shared volume moved to a host of 0.8 and back. Under runc 1.4 it could then not be restarted.

**Cause.** The target wrote [that option](move-refills-an-emptied-volume-from-its-image.md) into the record at any cluster version, and only the `perch-runc` of 0.8 [takes it out](moved-container-with-a-shared-volume-never-restarts.md).

**Fix.** The option is written only once the cluster version is 0.8. The target asks its own agent for that version, since a source of 0.7 does not send it.

**Wrong guess.** I first read the version from the mover's task, which has it only at the source. No target would ever have written the option.

**Cost.** Until then, a target can fill an emptied shared volume from the image, as 0.7 does (`move-in-mid-upgrade-refills-an-emptied-volume`). Writing the option was the attempt at that. A first use by another container cannot prevent that: Podman 4.3 clears a volume's `NeedsCopyUp` only when it does copy.

**Tests.** The script, and `TestASharedVolumeGetsNoOptionThatTheLastReleaseWouldPassOn`.
