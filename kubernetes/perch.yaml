# Installs Perch in a cluster. It needs two Secrets with keys; see docs/reference/kubernetes.md.
apiVersion: v1
kind: Namespace
metadata:
  name: perch-system
  labels: {pod-security.kubernetes.io/enforce: privileged}
---
apiVersion: node.k8s.io/v1
kind: RuntimeClass
metadata: {name: perch}
handler: perch
---
apiVersion: apiextensions.k8s.io/v1
kind: CustomResourceDefinition
metadata: {name: podmoves.perch.example}
spec:
  group: perch.example
  names: {kind: PodMove, plural: podmoves}
  scope: Namespaced
  versions:
  - name: v1alpha1
    served: true
    storage: true
    subresources:
      status: {}
      # A disruption budget asks each pod's owner how many pods it wants. A twin's wants none.
      scale: {specReplicasPath: .spec.replicas, statusReplicasPath: .status.replicas}
    additionalPrinterColumns:
    - {name: Phase, type: string, jsonPath: .status.phase}
    - {name: From, type: string, jsonPath: .status.from.node}
    - {name: To, type: string, jsonPath: .status.to.node}
    - {name: Twin, type: string, jsonPath: .status.to.name}
    - {name: Frozen, type: string, jsonPath: .status.frozen}
    - {name: Age, type: date, jsonPath: .metadata.creationTimestamp}
    - {name: Message, type: string, jsonPath: .status.message}
    schema:
      openAPIV3Schema:
        type: object
        description: The move of the pod that has this name. An eviction creates it.
        required: [spec]
        properties:
          spec:
            type: object
            required: [uid]
            x-kubernetes-validations: [{rule: self == oldSelf, message: it cannot change}]
            properties:
              uid: {type: string, description: That of the pod.}
              replicas: {type: integer, default: 0, maximum: 0}
          status: {type: object, x-kubernetes-preserve-unknown-fields: true}
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: perch-addresses}
spec:
  matchConstraints:
    resourceRules: # A status and a binding can carry annotations too.
    - {apiGroups: [""], apiVersions: [v1], operations: [CREATE, UPDATE], resources: [pods, pods/status, pods/binding, bindings]}
  matchConditions:
  - {name: others, expression: "request.userInfo.username != 'system:serviceaccount:perch-system:perch-controller'"}
  validations:
  - message: only Perch's controller may set the annotations perch.example/arrival and perch.example/moving
    reason: Forbidden
    expression: >-
      ['perch.example/arrival', 'perch.example/moving'].all(key, object.metadata.?annotations[?key].orValue('-') ==
      (oldObject == null ? '-' : oldObject.metadata.?annotations[?key].orValue('-')))
  - message: a pod's annotation perch.example/tenant is its namespace's label, and cannot change
    reason: Forbidden
    expression: >-
      object.metadata.?annotations[?'perch.example/tenant'].orValue('') == (
      oldObject != null ? oldObject.metadata.?annotations[?'perch.example/tenant'].orValue('') :
      request.kind.kind == 'Pod' && has(namespaceObject.metadata.labels) ? namespaceObject.metadata.labels[?'perch.example/tenant'].orValue('') : '')
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: perch-addresses}
spec: {policyName: perch-addresses, validationActions: [Deny]}
---
# A pod and its twin have one address. If the empty one reported it unready, kube-proxy might take it out of its Services.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: perch-readiness}
spec:
  matchConstraints:
    resourceRules:
    - {apiGroups: [""], apiVersions: [v1], operations: [UPDATE], resources: [pods/status]}
  matchConditions:
  - {name: moving, expression: "object.metadata.?annotations[?'perch.example/moving'].hasValue()"}
  # A pod that has moved would otherwise end as Failed.
  - {name: not-ending, expression: "!has(object.metadata.deletionTimestamp) || object.metadata.?annotations[?'perch.example/moved-to'].hasValue()"}
  - name: node-answers
    expression: "!(request.userInfo.username in ['system:serviceaccount:kube-system:node-controller', 'system:kube-controller-manager'])"
  - {name: no-failed-twin, expression: "object.status.phase != 'Failed' || !object.metadata.?annotations[?'perch.example/arrival'].hasValue()"}
  - {name: others, expression: "request.userInfo.username != 'system:serviceaccount:perch-system:perch-controller'"}
  - name: no-unprobed-start # which the controller must hear of, and answers with the pod's readiness
    expression: >-
      !object.metadata.?annotations[?'perch.example/unprobed'].hasValue() ||
      object.status.?containerStatuses.orValue([]).exists(c, !c.?started.orValue(false)) ||
      oldObject.status.?conditions.orValue([]).exists(c, c.?reason.orValue('') == 'AsItsPod')
  - name: perhaps-the-moves-doing # which ends the old containers
    expression: >-
      ['perch.example/arrival', 'perch.example/moved-to'].exists(key, key in object.metadata.?annotations.orValue({})) ||
      object.status.?containerStatuses.orValue([]).map(c, c.state) != oldObject.status.?containerStatuses.orValue([]).map(c, c.state) ||
      object.status.?initContainerStatuses.orValue([]).map(c, c.state) != oldObject.status.?initContainerStatuses.orValue([]).map(c, c.state)
  - name: not-as-unready-as-its-pod
    expression: >-
      !object.metadata.?annotations[?'perch.example/unready'].hasValue() ||
      object.status.?conditions.orValue([]).exists(c, c.type == 'Ready' && c.status == 'True')
  - {name: addressed, expression: "has(object.status.podIP) || has(oldObject.status.podIP)"}
  validations:
  - message: a pod that Perch is moving reports its status only when it is ready
    expression: "object.status.?conditions.orValue([]).exists(c, c.type == 'Ready' && c.status == 'True')"
  - message: a twin is not ready while its pod is not
    expression: >-
      !('perch.example/arrival' in object.metadata.annotations) ||
      !('perch.example/unready' in object.metadata.annotations) &&
      !oldObject.status.?conditions.orValue([]).exists(c, c.?reason.orValue('') == 'AsItsPod' && c.status != 'True')
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: perch-readiness}
spec: {policyName: perch-readiness, validationActions: [Deny]}
---
# The twin has the spec from before the copying.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: perch-spec}
spec:
  matchConstraints:
    resourceRules:
    - {apiGroups: [""], apiVersions: [v1], operations: [UPDATE], resources: [pods, pods/resize, pods/ephemeralcontainers]}
  matchConditions:
  - {name: moving, expression: "oldObject.metadata.?annotations[?'perch.example/moving'].hasValue()"}
  - {name: no-twin, expression: "!oldObject.metadata.?annotations[?'perch.example/arrival'].hasValue()"}
  validations:
  - {expression: "object.spec == oldObject.spec", reason: Forbidden, message: Perch is moving the pod; change it once that has ended}
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: perch-spec}
spec: {policyName: perch-spec, validationActions: [Deny]}
---
# Says what a Service's field will not do here.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: perch-services}
spec:
  failurePolicy: Ignore
  matchConstraints:
    resourceRules:
    - {apiGroups: [""], apiVersions: [v1], operations: [CREATE, UPDATE], resources: [services]}
  validations:
  - expression: "object.spec.?externalTrafficPolicy.orValue('') != 'Local'"
    message: with Perch, externalTrafficPolicy Local keeps clients on their node, but pods see that node's address and not the client's
  - expression: "object.metadata.?annotations[?'perch.example/translate'].orValue('true') in ['true', 'false']"
    message: the annotation perch.example/translate must be true or false, and is taken as true
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: perch-services}
spec: {policyName: perch-services, validationActions: [Warn]}
---
# See the network of eth1.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: perch-host-ports}
spec:
  matchConstraints:
    resourceRules:
    - {apiGroups: [""], apiVersions: [v1], operations: [CREATE], resources: [pods]}
  matchConditions:
  - {name: own-network, expression: "!object.spec.?hostNetwork.orValue(false)"}
  validations:
  - expression: "object.spec.containers.all(c, c.?ports.orValue([]).all(p, !p.?hostIP.orValue('').contains(':')))"
    message: with Perch, a hostPort answers only at its node's IPv4 addresses; leave hostIP out, or use a NodePort
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: perch-host-ports}
spec: {policyName: perch-host-ports, validationActions: [Deny]}
---
# Keeps an owner from replacing a pod that it has lent to a move, even while the controller is down.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: perch-hold}
spec:
  failurePolicy: Ignore # The controller waits until it sees a hold work.
  paramKind: {apiVersion: perch.example/v1alpha1, kind: PodMove}
  matchConstraints:
    resourceRules:
    - {apiGroups: [""], apiVersions: [v1], operations: [CREATE], resources: [pods]}
  matchConditions:
  - {name: no-twin, expression: "!object.metadata.?annotations[?'perch.example/arrival'].hasValue()"}
  validations:
  - message: Perch is moving the pod that this one would replace
    expression: >-
      object.metadata.name != params.?status.?hold.?name.orValue('') &&
      !object.metadata.?ownerReferences.orValue([]).exists(o, o.uid == params.?status.?hold.?owner.orValue(''))
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: perch-hold}
spec:
  policyName: perch-hold
  validationActions: [Deny]
  paramRef: {selector: {matchLabels: {perch.example/holding: "true"}}, parameterNotFoundAction: Allow}
---
# Between two hops a pod's name is that of an empty record. Whoever deletes or labels by that name means the pod, and would miss it.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: perch-names}
spec:
  matchConstraints:
    resourceRules:
    - {apiGroups: [""], apiVersions: [v1], operations: [DELETE, UPDATE], resources: [pods]}
  matchConditions:
  - {name: empty, expression: "oldObject.metadata.?annotations[?'perch.example/runs-as'].hasValue()"}
  - {name: by-name, expression: "request.?name.orValue('') != '' && !request.?options.?preconditions.?uid.hasValue()"}
  - {name: not-for-its-node, expression: "!oldObject.status.?conditions.orValue([]).exists(c, c.type == 'DisruptionTarget' && c.status == 'True')"}
  validations:
  - expression: "object != null"
    reason: Forbidden
    messageExpression: "'until its move ends it runs as ' + oldObject.metadata.annotations['perch.example/runs-as'] + '; delete that pod'"
  - expression: >- # A scheduler may need to annotate the next record, and a StatefulSet to adopt it. Both last.
      object == null || request.userInfo.username == 'system:serviceaccount:perch-system:perch-controller' ||
      object.metadata.?labels.orValue({}) == oldObject.metadata.?labels.orValue({}) &&
      object.metadata.?ownerReferences.orValue([]).all(o, o.kind == 'StatefulSet' && o.?controller.orValue(false) ||
      oldObject.metadata.?ownerReferences.orValue([]).exists(was, was.uid == o.uid)) &&
      ('perch.example/arrival' in oldObject.metadata.annotations || object.metadata.?annotations.orValue({}) == oldObject.metadata.annotations)
    reason: Forbidden
    messageExpression: "'until its move ends it runs as ' + oldObject.metadata.annotations['perch.example/runs-as'] + '; change that pod'"
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: perch-names}
spec: {policyName: perch-names, validationActions: [Deny]}
---
# So would whoever sets a readiness gate there, since the controller keeps that record's gates as the pod's are.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: perch-gates}
spec:
  matchConstraints:
    resourceRules:
    - {apiGroups: [""], apiVersions: [v1], operations: [UPDATE], resources: [pods/status]}
  matchConditions:
  - {name: empty, expression: "oldObject.metadata.?annotations[?'perch.example/runs-as'].hasValue()"}
  - {name: others, expression: "request.userInfo.username != 'system:serviceaccount:perch-system:perch-controller'"}
  validations:
  - expression: >-
      oldObject.spec.?readinessGates.orValue([]).all(g,
      object.status.?conditions.orValue([]).exists(c, c.type == g.conditionType && c.status == 'True') ==
      oldObject.status.?conditions.orValue([]).exists(c, c.type == g.conditionType && c.status == 'True'))
    reason: Forbidden
    messageExpression: "'until its move ends it runs as ' + oldObject.metadata.annotations['perch.example/runs-as'] + '; change that pod'"
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: perch-gates}
spec: {policyName: perch-gates, validationActions: [Deny]}
---
# In a move the PodMove says which owners the pod has, and only the controller takes those off its records. The garbage collector
# is refused too, and tries again. So an owner that orphans the pod stays until the controller has heard of that.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: perch-owners}
spec:
  matchConstraints:
    resourceRules:
    - {apiGroups: [""], apiVersions: [v1], operations: [UPDATE], resources: [pods]}
  matchConditions:
  - {name: in-a-move, expression: "['perch.example/name', 'perch.example/arrival'].exists(key, key in oldObject.metadata.?annotations.orValue({}))"}
  - {name: not-ending, expression: "!has(oldObject.metadata.deletionTimestamp)"}
  - {name: others, expression: "request.userInfo.username != 'system:serviceaccount:perch-system:perch-controller'"}
  validations:
  - message: Perch is moving the pod; remove its owner once that has ended
    reason: Forbidden
    # A PodMove lists neither pods nor itself, so the collector must remove those. It may edit anything, and names no field manager.
    expression: >-
      oldObject.metadata.?ownerReferences.orValue([]).all(was, object.metadata.?ownerReferences.orValue([]).exists(o, o.uid == was.uid) ||
      was.kind in ['Pod', 'PodMove'] && variables.collector)
  variables:
  - {name: collector, expression: "request.?options.?fieldManager.orValue('') == '' && authorizer.group('*').resource('*').check('patch').allowed()"}
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: perch-owners}
spec: {policyName: perch-owners, validationActions: [Deny]}
---
# A deletion in the foreground takes the twin at once, and the pod may be in it. One with owners goes that way with them.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: perch-cancel}
spec:
  matchConstraints:
    resourceRules:
    - {apiGroups: [perch.example], apiVersions: ["*"], operations: [DELETE], resources: [podmoves]}
  matchConditions:
  - {name: open, expression: "'perch.example/move' in oldObject.metadata.?finalizers.orValue([])"}
  validations:
  - message: that could delete the running pod; cancel the move without --cascade=foreground
    reason: Forbidden
    expression: "request.?options.?propagationPolicy.orValue('') != 'Foreground' || has(oldObject.metadata.ownerReferences)"
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: perch-cancel}
spec: {policyName: perch-cancel, validationActions: [Deny]}
---
# A second hop's twin has the pod's name, and so may own objects for the pod. A deletion in the foreground takes those before the
# controller can pass them on. The garbage collector is refused too, and the controller then deletes the twin itself.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: perch-dependents}
spec:
  matchConstraints:
    resourceRules:
    - {apiGroups: [""], apiVersions: [v1], operations: [DELETE], resources: [pods]}
  matchConditions:
  - {name: owns-for-its-pod, expression: "'perch.example/dependents' in oldObject.metadata.?finalizers.orValue([])"}
  validations:
  - message: that would delete objects of a pod that is moving; delete this record in the background
    reason: Forbidden
    expression: "request.?options.?propagationPolicy.orValue('') != 'Foreground'"
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: perch-dependents}
spec: {policyName: perch-dependents, validationActions: [Deny]}
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingWebhookConfiguration
metadata: {name: perch-webhook}
webhooks:
- name: evictions.perch.example
  admissionReviewVersions: [v1]
  clientConfig:
    service: {namespace: perch-system, name: perch-webhook, path: /evict}
  rules:
  - {apiGroups: [""], apiVersions: [v1], operations: [CREATE], resources: [pods/eviction]}
  namespaceSelector:
    matchExpressions: [{key: kubernetes.io/metadata.name, operator: NotIn, values: [perch-system, kube-system]}]
  failurePolicy: Fail # Otherwise pods would be killed while the controller is down.
  sideEffects: NoneOnDryRun
  timeoutSeconds: 30
---
apiVersion: admissionregistration.k8s.io/v1
kind: MutatingWebhookConfiguration
metadata: {name: perch-webhook}
webhooks:
- name: tenants.perch.example
  admissionReviewVersions: [v1]
  clientConfig:
    service: {namespace: perch-system, name: perch-webhook, path: /tenant}
  rules:
  - {apiGroups: [""], apiVersions: [v1], operations: [CREATE], resources: [pods]}
  namespaceSelector:
    matchExpressions:
    - {key: perch.example/tenant, operator: Exists}
    - {key: kubernetes.io/metadata.name, operator: NotIn, values: [perch-system]}
  sideEffects: None
- name: pins.perch.example # It ties an eviction to the pod's UID, since a pod that moves may get its name back.
  admissionReviewVersions: [v1]
  clientConfig:
    service: {namespace: perch-system, name: perch-webhook, path: /pin}
  rules:
  - {apiGroups: [""], apiVersions: [v1], operations: [CREATE], resources: [pods/eviction]}
  namespaceSelector:
    matchExpressions: [{key: kubernetes.io/metadata.name, operator: NotIn, values: [perch-system, kube-system]}]
  failurePolicy: Ignore # Without it, the pod moves all the same, and the answer is "not found".
  sideEffects: None
  timeoutSeconds: 3
- name: owners.perch.example # A pod that has moved may still name its old record as an owner.
  admissionReviewVersions: [v1]
  clientConfig:
    service: {namespace: perch-system, name: perch-webhook, path: /owners}
  rules:
  - {apiGroups: ["*"], apiVersions: ["*"], operations: [CREATE, UPDATE], resources: ["*"], scope: Namespaced}
  namespaceSelector:
    matchExpressions: [{key: kubernetes.io/metadata.name, operator: NotIn, values: [perch-system, kube-system]}]
  matchConditions: # The controller adds one, which lists the pods that have moved.
  - {name: others, expression: "request.userInfo.username != 'system:serviceaccount:perch-system:perch-controller'"}
  - name: gets-or-loses-a-pod-as-owner
    expression: >-
      object.?metadata.?ownerReferences.orValue([]).exists(o, o.apiVersion == 'v1' && o.kind == 'Pod' &&
      (oldObject == null || !oldObject.metadata.?ownerReferences.orValue([]).exists(was, was.uid == o.uid))) ||
      oldObject != null && oldObject.?metadata.?ownerReferences.orValue([]).exists(was, was.apiVersion == 'v1' && was.kind == 'Pod' &&
      !object.metadata.?ownerReferences.orValue([]).exists(o, o.uid == was.uid))
  sideEffects: None
- name: liveness.perch.example # An agent that stops can lose two probes, for which kubelet must not restart a pod.
  admissionReviewVersions: [v1]
  clientConfig:
    service: {namespace: perch-system, name: perch-webhook, path: /liveness}
  rules: # A manifest that is applied again has the low threshold too, and a pod's probes may not change.
  - {apiGroups: [""], apiVersions: [v1], operations: [CREATE, UPDATE], resources: [pods]}
  namespaceSelector:
    matchExpressions: [{key: kubernetes.io/metadata.name, operator: NotIn, values: [perch-system]}]
  matchConditions:
  - name: has-a-low-threshold
    expression: >-
      (object.spec.containers + object.spec.?initContainers.orValue([])).exists(c,
      c.?livenessProbe.?failureThreshold.orValue(3) < 3 && !has(c.livenessProbe.exec) &&
      (oldObject == null || (oldObject.spec.containers + oldObject.spec.?initContainers.orValue([])).exists(was,
      was.name == c.name && was.?livenessProbe.?failureThreshold.orValue(0) == 3)))
  failurePolicy: Ignore # Pods must start while no controller runs.
  reinvocationPolicy: IfNeeded # Another webhook may add a container.
  sideEffects: None
  timeoutSeconds: 3
---
apiVersion: v1
kind: Secret # The controller fills it.
metadata: {name: perch-webhook, namespace: perch-system}
---
apiVersion: v1
kind: ConfigMap # The controller lists the hosts that are nodes in it, so as to retire those that are deleted.
metadata: {name: perch-nodes, namespace: perch-system}
---
apiVersion: v1
kind: Service
metadata: {name: perch-webhook, namespace: perch-system}
spec:
  selector: {app: perch-controller}
  ports: [{port: 443, targetPort: 9443}]
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: perch-controller, namespace: perch-system}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: perch-controller}
rules:
- {apiGroups: [""], resources: [pods], verbs: [get, list, watch, create, patch, delete]}
- {apiGroups: [""], resources: [pods/status], verbs: [patch]} # readiness gates
- {apiGroups: [""], resources: [pods/eviction], verbs: [create]} # perch drain
- {apiGroups: [""], resources: [nodes], verbs: [get, list, watch, patch]} # Perch's taints, and its label for a twin's affinity
- {apiGroups: [""], resources: [persistentvolumeclaims, namespaces], verbs: [get]}
- {apiGroups: [node.k8s.io], resources: [runtimeclasses], verbs: [get]} # whether the setting names one
# What a pod owns is handed to its twin.
- {apiGroups: [""], resources: [configmaps, services, persistentvolumeclaims], verbs: [list, patch]}
- {apiGroups: [batch], resources: [jobs], verbs: [list, patch]}
# The admission plugin OwnerReferencesPermissionEnforcement asks for these of whoever changes an object's owners. The controller never uses them itself.
- {apiGroups: ["*"], resources: ["*/finalizers"], verbs: [update]}
- {apiGroups: [""], resources: [configmaps, services, persistentvolumeclaims], verbs: [delete]}
- {apiGroups: [batch], resources: [jobs], verbs: [delete]}
- {apiGroups: [apps], resources: [statefulsets], verbs: [get]} # whether a pod between hops is still wanted
- {apiGroups: [policy], resources: [poddisruptionbudgets], verbs: [list, watch]}
- {apiGroups: [events.k8s.io], resources: [events], verbs: [create, patch]}
- {apiGroups: [perch.example], resources: [podmoves], verbs: [get, list, watch, create, patch, delete]}
- {apiGroups: [perch.example], resources: [podmoves/status], verbs: [update]}
- apiGroups: [admissionregistration.k8s.io]
  resources: [validatingwebhookconfigurations, mutatingwebhookconfigurations]
  resourceNames: [perch-webhook]
  verbs: [get, update]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: perch-controller}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: perch-controller}
subjects: [{kind: ServiceAccount, name: perch-controller, namespace: perch-system}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: perch-controller, namespace: perch-system}
rules:
- {apiGroups: [""], resources: [secrets], resourceNames: [perch-webhook], verbs: [get, update]}
- {apiGroups: [""], resources: [configmaps], resourceNames: [perch-nodes], verbs: [get]}
- {apiGroups: [coordination.k8s.io], resources: [leases], verbs: [create, get, update]}
- {apiGroups: [""], resources: [events], verbs: [create, patch]} # of elections
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: perch-controller, namespace: perch-system}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: perch-controller}
subjects: [{kind: ServiceAccount, name: perch-controller, namespace: perch-system}]
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: perch-controller, namespace: perch-system}
spec:
  replicas: 2
  selector: {matchLabels: {app: perch-controller}}
  template:
    metadata: {labels: {app: perch-controller}}
    spec:
      serviceAccountName: perch-controller
      priorityClassName: system-cluster-critical
      tolerations:
      - {key: node-role.kubernetes.io/control-plane, effect: NoSchedule}
      - {key: perch.example/unreachable, effect: NoSchedule} # Only a controller lifts it, and every node may have it.
      topologySpreadConstraints:
      - {maxSkew: 1, topologyKey: kubernetes.io/hostname, whenUnsatisfiable: ScheduleAnyway, labelSelector: {matchLabels: {app: perch-controller}}}
      securityContext: {runAsNonRoot: true, runAsUser: 65532, fsGroup: 65532, seccompProfile: {type: RuntimeDefault}}
      volumes:
      - {name: keys, secret: {secretName: perch-scheduler-keys, defaultMode: 0440}}
      - {name: settings, configMap: {name: perch, optional: true}}
      containers:
      - name: controller
        image: localhost/perch:0.8
        args: [controller]
        terminationMessagePolicy: FallbackToLogsOnError # so that kubectl describe shows a setting that it refuses
        securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
        resources: {requests: {cpu: 100m, memory: 128Mi}}
        volumeMounts: [{name: keys, mountPath: /keys, readOnly: true}, {name: settings, mountPath: /settings}]
        ports: [{name: metrics, containerPort: 8080}]
        readinessProbe: {httpGet: {path: /readyz, port: 8081}, periodSeconds: 2, timeoutSeconds: 5}
        lifecycle: {preStop: {sleep: {seconds: 5}}} # until the API server has stopped calling it
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: perch-controller, namespace: perch-system}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector: {matchLabels: {app: perch-controller}}
---
apiVersion: v1
kind: ConfigMap
metadata: {name: perch-networks, namespace: perch-system}
data:
  10-perch.conflist: |
    {"cniVersion": "1.0.0", "name": "perch", "plugins": [
      {"type": "perch", "cluster": "/etc/perch/cluster", "capabilities": {"io.kubernetes.cri.pod-annotations": true}}
    ]}
  # eth1, which the node masquerades. It carries IPv4, hostPorts, and the Services that are left to kube-proxy.
  # A hostPort is for IPv4 alone, since a pod would answer an IPv6 client on eth0.
  20-node.conflist: |
    {"cniVersion": "1.0.0", "name": "node", "plugins": [
      {"type": "ptp", "ipMasq": true, "mtu": 1304, "ipam": {
        "type": "host-local",
        "ranges": [[{"subnet": "10.88.0.0/16"}], [{"subnet": "fd00:88::/64"}]],
        "routes": [{"dst": "0.0.0.0/0"}, {"dst": "fd00:96::/108"}]
      }},
      {"type": "portmap", "capabilities": {"portMappings": true}, "conditionsV6": ["-s", "::/128"]}
    ]}
---
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: perch-agent, namespace: perch-system}
spec:
  selector: {matchLabels: {app: perch-agent}}
  template:
    metadata: {labels: {app: perch-agent}}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false # The agent reads its settings from PERCH_*.
      priorityClassName: system-node-critical
      tolerations: [{operator: Exists}]
      hostNetwork: true
      hostPID: true
      hostIPC: true
      volumes:
      - {name: keys, secret: {secretName: perch-host-keys, defaultMode: 0400, optional: true}} # or each node has joined by a token
      - {name: networks, configMap: {name: perch-networks}}
      containers:
      - name: agent
        image: localhost/perch:0.8
        args: [agent, "--agent=$(IP):7421", --, --name=$(NODE), --rack=$(NODE), "--listen=$(IP):7420", "--metrics-listen=$(IP):7421", --namespaces, --machine-address, --mover=criu]
        readinessProbe: {httpGet: {path: /readyz, port: 7421}, periodSeconds: 2, timeoutSeconds: 5}
        env:
        - {name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
        - {name: IP, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
        securityContext: {privileged: true}
        resources: {requests: {cpu: 100m, memory: 128Mi}}
        volumeMounts:
        - {name: keys, mountPath: /keys}
        - {name: networks, mountPath: /networks}
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: perch-services, namespace: perch-system}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: perch-services}
rules:
- {apiGroups: [""], resources: [services, namespaces, pods, nodes], verbs: [list, watch]}
- {apiGroups: [discovery.k8s.io], resources: [endpointslices], verbs: [list, watch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: perch-services}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: perch-services}
subjects: [{kind: ServiceAccount, name: perch-services, namespace: perch-system}]
---
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: perch-services, namespace: perch-system}
spec:
  selector: {matchLabels: {app: perch-services}}
  template:
    metadata: {labels: {app: perch-services}, annotations: {perch.example/excuses-probes: "true"}} # which a controller of 0.6 looks for
    spec:
      serviceAccountName: perch-services
      priorityClassName: system-node-critical
      tolerations: [{operator: Exists}]
      hostNetwork: true
      hostPID: true
      volumes:
      - {name: cgroup, hostPath: {path: /sys/fs/cgroup, type: Directory}}
      - {name: containers, hostPath: {path: /run/perch-runc, type: DirectoryOrCreate}} # which pods are frozen, and which twins deleted
      - {name: settings, configMap: {name: perch, optional: true}}
      containers:
      - name: services
        image: localhost/perch:0.8
        args: [services, --node=$(NODE), "--agent=$(IP):7421"]
        env:
        - {name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
        - {name: IP, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
        terminationMessagePolicy: FallbackToLogsOnError
        securityContext:
          readOnlyRootFilesystem: true
          appArmorProfile: {type: Unconfined} # The runtime's default hides kubelet's sockets, and those of unconfined pods.
          # SYS_ADMIN finds its predecessor's programs. The last two reach the UDP sockets whose backend has left.
          capabilities: {drop: [ALL], add: [BPF, NET_ADMIN, SYS_ADMIN, SYS_PTRACE, DAC_READ_SEARCH]}
        resources: {requests: {cpu: 10m, memory: 64Mi}}
        volumeMounts:
        - {name: cgroup, mountPath: /cgroup, readOnly: true}
        - {name: containers, mountPath: /run/perch-runc}
        - {name: settings, mountPath: /settings}
        lifecycle: {preStop: {sleep: {seconds: 2}}} # An upgrade also stops the agent, whose return it then waits for.
