# A move filled an emptied volume from the image again

**Found by** a second independent test of the connectors.

**How it showed.** A Podman container had deleted the files that its image had put in a volume with a device. A live move brought them back. The script is `move-refills-an-emptied-volume-from-its-image`.

**Cause.** Each Podman fills an empty volume at its own first use, and the restore was the target's first.

**Fix.** The record that the target is given marks each shared volume `nocopy`.

**Cost.** `podman inspect` lists that option after a move.

**Tests.** `TestASharedVolumeIsNotFilledFromTheImageAgain`, and the script.
