# A move swapped the files of a read-only subPath

**Found by** a second independent test of the connectors.

**How it showed.** A claim's link `current` was turned to a new release, and an immutable ConfigMap was made again. Running pods kept the old files, until a move gave them the new ones. The script is `pod-move-swaps-a-read-only-subpath`.

**Cause.** A twin's kubelet resolves each subPath afresh. Only those of emptyDirs were compared, and a stale one was otherwise known only by having no links left.

**Fix.** Each node notes what a read-only subPath shows, and the target refuses a difference. For a claim that is the mount's path within the volume. For a ConfigMap or Secret it is a digest of the bytes, since their paths have the time in them. NFS gives every mount the root `/`, so there it is the server's number for the file; that branch has not been run.

**What is left.** A subPath of a token or of the downward API is still the twin's, as those volumes are. [The rest of a projected volume is compared.](pod-move-swaps-a-projected-subpath.md)

**Cost.** The records have a new field, which 0.7 ignores, so a move to or from 0.7 is not compared.

**Tests.** `TestATwinMustReadTheSameThroughAReadOnlySubPath`, and the script.
