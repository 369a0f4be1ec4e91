# `host.pem` outlived the change-over of two hosts in one directory

**Found by** reading the [fix that brought it back](revocation-hit-the-wrong-machine.md), and then run.

**How it showed.** After a revocation, a machine with two agents changed over. A stolen `host.pem` still registered a host at its address.

**Cause.** The store could not tell whether the second host had a directory of its own.

**Fix.** Each agent locks a byte of its directory, numbered by its locator. The join reads the locks, and the store ends the certificate if they cover its hosts at that address.
A file was rejected on paper: it would outlive its agent, and the directory may be read-only. An agent that is stopped during the join keeps the certificate alive until it [starts again](revocation-misses-a-certificate-from-before-the-finish.md), or is retired before a revocation.
Until then the store has heard the same as if that agent had a directory of its own, where it must be let back in.
That is open as stopped-agent-keeps-the-shared-certificate, and `TestAChangeOverEndsTheSharedCertificateThoughAnAgentIsStopped` is expected to fail.

**Tests.** `TestAChangeOverOfTwoHostsInOneDirectoryEndsTheSharedCertificate` and `shared-certificate-outlives-a-change-over-of-two-hosts`.

**Cost.** A field in `JoinRequest`, and an operation of cluster version 0.6.
