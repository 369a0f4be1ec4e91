# Unlabelling the last namespace opened its tenant's pods

**Found by** an independent test of the connectors (`unlabelled-namespace-opens-its-tenants-pods`). A pod of `default` read a tenant's data through a Service with `sessionAffinity`.

**Cause.** kube-proxy was kept from pods only while a namespace had the label, but pods keep their tenant.

**Fix.** A node also keeps it from them while any of its own pods has a tenant.

**Tests.** That script, and `TestAPodsTenantOutlastsItsNamespacesLabel`.

**Cost.** `perch-services` watches its node's pods.
