# A restore readmitted a revoked machine that had taken a token

**Found by** an independent test of [the fix that caused it](revocation-misses-a-certificate-from-before-the-finish.md).

**How it showed.** After a backup, a host with the shared `host.pem` took a token under another name, reloaded, and was revoked. The restored store had the receipts, and still admitted `host.pem` there.

**Cause.** `ShowCertificate` listed the host under the token's name, so the revocation recorded no name that the backup knew.

**Fix.** That part is undone. The store only notes where the token's certificate is in use, and the revocation records both names.

**Tests.** `restore-readmits-a-revoked-machine-that-took-a-token` and `TestABackupFromBeforeATokenLearnsOfThatMachinesRevocation`.

**Cost.** As in 0.5, such a host is listed with no `member`, and `host.pem` works at its address, until it registers again.

**Once the host had registered again** with the token's certificate, the revocation recorded only that name, as in 0.5 (`restore-readmits-a-revoked-machine-that-rejoined`).
Always recording the host's name was dropped on paper: it would deny that name to a successor whose token has another.

**An attempt that was undone.** From cluster version 0.6, receipts also had the addresses at which each revocation ended `host.pem`. A restored leader then revoked the hosts that its backup listed as sharing there.
The script held. An independent test of that change then found three faults, of which the first two were new and take only one restore:

| Script | Fault |
|---|---|
| [`restore-revokes-the-earlier-holder-of-an-address`](restore-revokes-the-earlier-holder-of-an-address.md) | A machine that nobody had revoked was shut out. |
| [`restore-shuts-out-a-rebuilt-machines-gateway`](restore-shuts-out-a-rebuilt-machines-gateway.md) | A gateway could no longer register under its name. |
| `restore-in-mid-upgrade-readmits-a-revoked-machine` | The hole stayed open at cluster version 0.5. |

**The fix for that.** An address does not identify a machine across the lost history, but it need not. The attempt's fault was to revoke hosts. From cluster version 0.8, a revocation records the address at which it ended `host.pem`,
and a restored store ends that certificate there and nothing else, just as the lost history had. An earlier holder of the address calls from its new one, and no name is reserved.
The scripts above hold, as does `TestABackupFromBeforeAMachineJoinedLearnsWhereTheSharedCertificateEnded`. It costs up to 16 bytes for each revocation in a receipt. A store that is still at version 0.7 leaves the address out.
