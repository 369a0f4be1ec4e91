# A long freeze took a healthy pod out of its Service

**Found by** an independent test of the fixes to the Kubernetes connector (`freeze-takes-a-pod-out-of-its-service`). A freeze outlasted a TCP readiness probe's threshold, and 20 new connections were refused. In 0.5 they waited.

**Cause.** The fix for `twin-keeps-an-unready-pod-in-its-service` let a pod report any failed readiness probe while it was copied, also one that the freeze had failed.

**Fix.** The policy `perch-readiness` admits only what a freeze cannot cause: a closed readiness gate, or a failed exec probe. An exec waits at the pod's gate, and containerd starts its timeout only after that. For other probes the earlier fix is undone.

**Left over.** That hid real failures of network probes (`copy-hides-a-failed-network-probe`), until [the node answered for frozen pods](freeze-fails-a-pods-liveness-probe.md).

| Rejected on paper | Why |
|---|---|
| Mark the pod for the length of its freeze | It would end both bugs. But only the source's agent knows when a freeze begins, and it tells neither the store nor Kubernetes. |
| Tell a timeout from a refusal by kubelet's Events | Their text is no interface, they are rate-limited, and a pod that hangs also times out. |

**Tests.** Both scripts, the first also with `EXEC=1`. Only an API server evaluates the policy.
