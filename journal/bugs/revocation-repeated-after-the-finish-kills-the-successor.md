# A revocation that was repeated after the upgrade's finish hit the successor

**Found by** an independent test of the fix for a repeat in mid-upgrade.

**How it showed.** A machine was revoked at version 0.5, another joined under its name, and the upgrade was finished. A repeat with the same request id revoked the new machine and lost its task.

**Cause.** Version 0.5 remembers the request under a derived id, and 0.6 did not look there.

**Fix.** It looks there first, at the cost of one look-up.

**Test.** `revocation-repeated-after-the-finish-kills-the-successor`.
