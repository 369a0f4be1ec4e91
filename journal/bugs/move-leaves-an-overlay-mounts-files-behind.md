# A move left the files of an overlay mount behind

**Found by** a second independent test of the connectors.

**How it showed.** A containerd container had `--mount type=overlay`, or a host's disk by `type=ext4`. It moved with no error, and then saw the target's empty directories. The script is `move-leaves-an-overlay-mounts-files-behind`.

**Cause.** Mounts were sorted by exclusion: whatever was not a bind was taken to hold no files. The target mounted its own by the same options.

**Fix.** `checkMountType` lets only binds, file systems in memory and the kernel's own types pass. Any other is an obstacle, in a cold move too. The remedy is to mount it on the host and bind it, which a move copies or proves to be shared.

**Cost.** A container that mounts NFS by its own configuration used to move cold, and is now refused. A server's name does not prove that two hosts reach the same files.

**Tests.** `TestAMountWhoseFilesWouldStayBehindIsRefused`, and the script.
