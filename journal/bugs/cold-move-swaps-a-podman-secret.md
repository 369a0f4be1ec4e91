# A cold move gave a Podman container the target's secret

**Found by** a second independent test of the connectors.

**How it showed.** After a secret was rotated, a cold move gave the container the new value. A restart and a live move kept the old one. The script is `cold-move-swaps-a-podman-secret`.

**Cause.** A cold move skipped all of the runtime's own files, since a runtime makes those anew at each start. Podman writes a secret's file only when it creates the container.

**Fix.** A cold move copies the files in `userdata/secrets`, as a live one does.

**What is left.** A target of 0.7 has no place for them, and would refuse every cold move of such a container. So a source sends them only at cluster version 0.8.

**Cost.** One small file for each secret.

**Tests.** `TestAColdMoveCopiesOnlyWhatTheRuntimeDoesNotMakeAgain`, and the script.
