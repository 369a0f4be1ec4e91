# Cluster DNS. It lives beside the workloads, so that it moves too.
apiVersion: v1
kind: ServiceAccount
metadata: {name: dns}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: dns}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: view}
subjects: [{kind: ServiceAccount, name: dns, namespace: default}]
---
apiVersion: v1
kind: ConfigMap
metadata: {name: dns}
data:
  Corefile: |
    .:53 {
      kubernetes cluster.local
    }
---
apiVersion: v1
kind: Service
metadata: {name: dns}
spec:
  clusterIP: fd00:96::a
  selector: {app: dns}
  ports: [{name: udp, port: 53, protocol: UDP}, {name: tcp, port: 53}]
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: dns}
spec:
  selector: {matchLabels: {app: dns}}
  template:
    metadata: {labels: {app: dns}}
    spec:
      runtimeClassName: perch
      serviceAccountName: dns
      volumes: [{name: config, configMap: {name: dns}}]
      containers:
      - name: dns
        image: redis:8
        command: [coredns, -conf, /config/Corefile]
        volumeMounts: [{name: config, mountPath: /config}]
        readinessProbe: {tcpSocket: {port: 53}, periodSeconds: 1, timeoutSeconds: 20}
