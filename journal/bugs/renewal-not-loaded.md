# `keys check` passed a node that had not loaded a renewal

**Found by** an independent review of the release's operation.

**Symptom.** After `keys renew`, one replica got no SIGHUP and served its old certificate. `keys check` exited 0 (`renewal-not-loaded`).

**Cause.** A node's fingerprint covered its certificate's issuer, which a renewal leaves alone.

**Fix.** The answer also has a digest of the certificate itself. It is a field of its own because the operator's directory may
lack a role's file. Comparing the ends would not do: both may be the authority's.

**Test.** The end of `TestAStageWaitsForTheNodesToHaveTheLast`. The script now holds.

**Cost.** Eight bytes in a message of the unreleased wire format.
