# A restore revoked the earlier holder of an address

**Found by** an independent test of [the change that caused it](restore-readmits-a-revoked-machine-that-took-a-token.md). No release had it.

**How it showed.** After a backup, a host with the shared `host.pem` rebooted at a new address. Another machine joined at its old one, and was revoked. The restored store then refused the first host's `perch run`.

**Cause.** The store revoked every host that its backup had at the revoked machine's address.

**Fix.** The change is undone, since a receipt cannot say which machine had an address at the backup. The cost is that its bug is open again.

**Test.** `restore-revokes-the-earlier-holder-of-an-address`.
