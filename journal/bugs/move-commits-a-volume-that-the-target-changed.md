# A move committed a volume that the target had changed

**Found by** an independent test of files. Release 0.5 has it too.

**How it showed.** While a Podman volume arrived, a job on the target deleted an old file in it and emptied a log. The move committed, and the container had lost both.

**Cause.** Volumes were exempt from the check of arrived files, on the guess that a runtime might label them, or give them to the container's user, in mid-move. Podman does that before it calls runc, and so before any file arrives.

**Fix.** The exemption is gone. A volume's file loses a name as a bind mount's does, so that this does not look like another's edit. The volume's top directory is still the runtime's to change.

**Cost.** One `statx` in the freeze for each of a volume's files, as for a bind mount's.

**Tests.** `TestAChangeToAnArrivingVolumeAbortsTheMove`, and the script `move-commits-a-volume-that-the-target-changed`.
