# A restart after a move reset the owner of a volume with a device

**Found by** a second independent test of the connectors.

**How it showed.** Under Podman 4.3, the first restart after a move changed such a volume's root from 999:999 and 700 to 0:0 and 755. The script is `restart-resets-the-owner-of-a-moved-volume-with-a-device`.

**Cause.** Podman sets a volume's owner and mode at its first start there. A move spent that first use only for the volumes that it made.

**Fix.** It is spent for shared volumes too. The running task uses those, so the container that spends it has the root's present owner for its user, and Podman's `chown` changes nothing.

**Cost.** One `podman inspect` for a container with such volumes, and one failed `podman run` for each that the target has never used. Both come before the freeze.

**Tests.** `TestASharedVolumeIsFirstUsedByItsPresentOwner`, and the script.
