# A revocation cut off a host and left it listed as active

**Found by** an independent test of the fix that ends all of a machine's certificates.

**How it showed.** A machine's second certificate also served a host at another address. Revoking the machine's empty first host needed no `--force`, and that other host's task was listed as running though nothing reached it.

**Cause.** The certificates were found from the hosts, but not the hosts from those certificates.

**Fix.** Every host of such a certificate is checked for tasks, and switched off. That costs nothing.

**Tests.** `TestARevocationSwitchesOffEveryHostOfACertificateThatItEnds` and `revocation-leaves-a-cut-off-host-listed-as-active`.

**The fix's first version** made a mistyped name succeed, since its list of hosts was empty and not nil. `mistyped-revocation-succeeds-after-any-restore` and `TestARevokedMachineIsShutOut` caught that.
