# A revocation misses a certificate that was taken before version 0.6 (open)

**Found by** an independent test of the operator's tools through an upgrade.

**How it shows.** Under 0.5, a running host's machine took a token with another name. After the finish its host is revoked, and that certificate still works.

**Cause.** The log of 0.5 has no room for where a token was used, and an agent with `--namespaces` does not register again.

**Dropped on paper.** Ending every certificate that has no host would end those of spare machines. Refusing while one exists could never be cleared.
Agents could report their certificates once the version rises, which takes a new call and operation, and was not built.

**Test.** `revocation-misses-a-certificate-from-before-the-finish` is expected to fail.
So is `TestAChangeOverBeforeTheFinishCutsNoSecondDirectoryOff`: 0.5 recorded a change-over for every host at the address,
so the first revocation cuts off one with a directory of its own.
