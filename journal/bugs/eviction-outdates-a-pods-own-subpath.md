# An eviction outdates a pod's own subPath

**Found by** an independent test of the connectors, with `eviction-outdates-a-pods-own-subpath`. **It is open,** and release 0.7 has it.

**How it shows.** A pod has a subPath of a downward API volume that also lists its annotations. It is refused with "restart it", and again after a restart.

**Cause.** The move's own annotation makes kubelet write the whole volume anew, which unlinks the file that the subPath has bound. A subPath with no links left counts as outdated. By the code, a token's renewal does the same in a projected volume.

**A failed attempt** let such a file pass if the volume's present version had the same bytes. The pod was then frozen in vain: CRIU makes the source of a deleted bind mount again, and failed with "Can't re-create deleted file", since the twin's exists.
It went by CRIU with the default settings too; why no standby carried it was not traced. A refusal before the freeze is better, so the attempt was undone.

**What is left to try.** Clear the mount's flag `deleted` in CRIU's image, beside that comparison.
