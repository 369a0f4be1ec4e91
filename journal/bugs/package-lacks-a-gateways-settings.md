# The package installed no gateway's settings

**Found by** an independent test of the operator's tools.

**How it showed.** On a fresh machine, the manual's steps for a gateway ended with "no local cluster is running".

**Cause.** The package's scripts listed the other three roles only, so `gateway.yaml` lacked `cluster:`.

**Fix.** They list the gateway too, at no cost.

**Tests.** `package-lacks-a-gateways-settings`.
