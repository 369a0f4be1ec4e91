# A restore readmitted a revoked machine that had taken a token

**Found by** an independent test of [the fix that caused it](revocation-misses-a-certificate-from-before-the-finish.md).

**How it showed.** After a backup, a host with the shared `host.pem` took a token under another name, reloaded, and was revoked. The restored store had the receipts, and still admitted `host.pem` there.

**Cause.** `ShowCertificate` listed the host under the token's name, so the revocation recorded no name that the backup knew.

**Fix.** That part is undone. The store only notes where the token's certificate is in use, and the revocation records both names.

**Tests.** `restore-readmits-a-revoked-machine-that-took-a-token` and `TestABackupFromBeforeATokenLearnsOfThatMachinesRevocation`.

**Cost.** As in 0.5, such a host is listed with no `member`, and `host.pem` works at its address, until it registers again.

**Once the host had registered again** with the token's certificate, the revocation recorded only that name, as in 0.5 (`restore-readmits-a-revoked-machine-that-rejoined`).
From cluster version 0.6, a receipt also has the addresses at which each revocation left `host.pem` ended. A leader that recalls the revocation also revokes the hosts which its backup lists as sharing there,
with a stamp that ends no machine's own certificate. The log is unchanged, and earlier builds pass over the field. See `TestABackupKnowsARevokedMachineByItsAddress`.
That costs about 22 bytes for each revocation. After such a restore, those hosts' names are only for machines that join under them.
Always recording the host's name was dropped on paper, since it would have that cost with no restore.
