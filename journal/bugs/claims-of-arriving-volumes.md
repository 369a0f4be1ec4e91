# The claims of arriving files stopped too many containers, and too few

**Found by** an independent test of files. The first two came from the fix for `container-started-in-mid-move-takes-the-arriving-volume`.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `log-shipper-on-the-target-refuses-every-named-volume`, `arriving-volume-keeps-a-monitor-from-restarting` | The move was refused, or the monitor's start. | A mount of Podman's storage counted as the owner of each volume in it. | For an arriving volume, only a mount of it or of a part counts. |
| `abort-of-a-programs-move-deletes-a-new-containers-directory` | A container was admitted to arriving files, which the abort deleted. | `perch-runc` found an unusual `namespace-dir` only by a container's note, and a program has none. | Each agent registers its directory in `/run/perch-agents`. |
| `refused-container-keeps-half-a-volume` | After an abort, a new container found half a file. | A refused container still names the volume, so that stayed, with its files. | The abort removes what it brought, unless another has written to that. |

**Tests.** `TestAMountOfTheRuntimesStorageOwnsNoVolumeThatIsArriving`, `TestARegistryHasEachLiveDirectoryOnce` and `TestAnAbortLeavesInAVolumeOnlyWhatAnotherWrote`.

**Cost.** Two more `statx` calls for each file of a volume. They were not timed.

That did not cover [a crash](crash-leaves-half-a-volume-that-another-names.md).
