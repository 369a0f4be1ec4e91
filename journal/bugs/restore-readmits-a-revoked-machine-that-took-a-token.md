# A restore readmitted a revoked machine that had taken a token (open once it has registered again)

**Found by** an independent test of [the fix that caused it](revocation-misses-a-certificate-from-before-the-finish.md).

**How it showed.** After a backup, a host with the shared `host.pem` took a token under another name, reloaded, and was revoked. The restored store had the receipts, and still admitted `host.pem` there.

**Cause.** `ShowCertificate` listed the host under the token's name, so the revocation recorded no name that the backup knew.

**Fix.** That part is undone. The store only notes where the token's certificate is in use, and the revocation records both names.

**Tests.** `restore-readmits-a-revoked-machine-that-took-a-token` and `TestABackupFromBeforeATokenLearnsOfThatMachinesRevocation`.

**Cost.** As in 0.5, such a host is listed with no `member`, and `host.pem` works at its address, until it registers again.

**What is left.** Once the host has registered again with the token's certificate, the revocation records only that name. 0.5 fails the same way. `restore-readmits-a-revoked-machine-that-rejoined` is expected to fail.
Always recording the host's name was dropped on paper: it would deny that name to a successor whose token has another.
