# An old `admin.pem` gets the new keys (open)

**Found by** an independent test of the operator's tools.

**How it showed.** Keys were replaced as after a theft. Before `retire`, the old `admin.pem` made a token. That machine had the new key and a new certificate for good, and no check named it.

**Cause.** The old authority counts until `retire`, a joiner is given the present files, and the checks list only hosts.

No fix was tried. Refusing tokens to the old authority after `promote` would leave the stage before it, where every operator has only the old one.

**Tests.** `old-admin-certificate-gets-the-new-keys` is expected to fail.
