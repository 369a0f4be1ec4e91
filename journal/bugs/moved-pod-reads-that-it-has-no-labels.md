# A moved pod read that it had no labels

**Found by** an independent test of the fixes to the Kubernetes connector (`moved-pod-reads-that-it-has-no-labels`). For about a second, a tenant's pod read an empty label from its downward API volume.

**Cause.** The controller kept a twin out of Services by taking its labels away, if its node could not probe it or its pod was unready. kubelet wrote the volume from that record.

**Fix.** A twin always has its pod's labels. During the copy the controller gives it the pod's `Ready` condition, and `perch-readiness` keeps kubelet from reversing that.

**Tests.** That script, `holds-moved-pod-reports-its-own-readiness`, `TestATwinLeavesTheServicesOfAnUnreadyPod` and `TestAnUnprobedTwinGetsReadyAfterTheMove`.

**Cost.** A twin that cannot be probed is an unready endpoint from kubelet's report of its start until the controller's answer. Pods' connections ignore that. kube-proxy keeps one of two endpoints with one address, so a NodePort may refuse meanwhile; this was not measured.
