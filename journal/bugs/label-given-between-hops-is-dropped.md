# A label given between hops was dropped

**Found by** an independent test of the fixes to the Kubernetes connector (`label-given-between-hops-is-dropped`). `kubectl label pod set-0` was confirmed, and after the second hop the pod lacked the label. 0.5 did the same.

**Cause.** Between hops that name belongs to an empty record, which is deleted or gets the running pod's labels.

**Fix.** The policy `perch-names` refuses to change such a record's labels, and the old record's annotations. The refusal names the running pod, which keeps what it is given.

**Test.** That script.
