# A restore shut out a rebuilt machine's gateway

**Found by** an independent test of [the change that caused it](restore-readmits-a-revoked-machine-that-took-a-token.md). No release had it.

**How it showed.** A machine with the shared `host.pem` ran `h1` and `h1-gateway`. After a backup it was revoked, rebuilt and joined as `h1`. After the restore, its gateway's next start was refused.

**Cause.** The restored store logged a revocation for each name at that address, and a revoked name is only for the machine that joins under it.

**Fix.** The change is undone. Exempting those names would have left [its other fault](restore-revokes-the-earlier-holder-of-an-address.md). The cost is that its bug is open again.

**Test.** `restore-shuts-out-a-rebuilt-machines-gateway`.
