# A moved pod with a dot in its name could not look itself up

**Found by** a second independent test of the connectors.

**How it showed.** After a move and a restart of its container, a pod of the Deployment `web.v1` had its old host name, and its twin's name in `/etc/hosts`. The script is `moved-pod-with-a-dot-cannot-resolve-its-host-name`.

**Cause.** `spec.hostname` cannot have a dot, so the twin had none, and kubelet writes that file at each start.

**Fix.** Such a twin gets an entry in `hostAliases` with the pod's address and first name. Later moves keep that entry.

**Cost.** One entry in the pod's spec.

**Tests.** `TestAHostNameWithADotStaysInTheHostsFile`, and the script.
