# A rewritten file lost its owner and mode

**Found by** an independent review of the release's operation.

**Symptom.** Root, with umask 077, ran `replica list --save`. The service's user could no longer read `cluster.yaml`, and its node did
not start (`save-under-umask`).

**Cause.** Files are replaced by renaming a new one over them, which had the caller's owner and umask. Key stages did the same.

**Fix.** The new file takes the old one's owner and mode before the rename. A caller who may not do that gets an error, and the old file stays.

**Test.** `TestARewrittenFileKeepsItsOwnerAndMode` fails without the fix. The script now holds.

**Cost.** Only a file's owner, or root, can rewrite it.
