apiVersion: v1
kind: ConfigMap
metadata: {name: settings}
data:
  colour: red
  sidecar: | # which its shell keeps open
    probe ::1
    exit 1
---
apiVersion: v1
kind: ConfigMap
metadata: {name: fixed}
data: {colour: red}
---
apiVersion: v1
kind: Service
metadata: {name: db}
spec: {selector: {app: db}, ports: [{port: 6379}]}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: db}
spec: {maxUnavailable: 0, selector: {matchLabels: {app: db}}}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: db}
spec:
  selector: {matchLabels: {app: db}}
  template:
    metadata: {labels: {app: db}}
    spec:
      runtimeClassName: perch
      terminationGracePeriodSeconds: 1
      volumes:
      - {name: data, emptyDir: {}}
      - {name: memory, emptyDir: {medium: Memory}}
      - {name: settings, configMap: {name: settings}}
      - {name: fixed, configMap: {name: fixed}}
      initContainers:
      - name: init
        image: redis:8
        command: [sh, -c, "echo init >>/data/runs; echo init has run"]
        volumeMounts: [{name: data, mountPath: /data}]
      - name: sidecar
        image: redis:8
        restartPolicy: Always
        command: [sh, /settings/sidecar]
        volumeMounts: [{name: settings, mountPath: /settings}, {name: data, mountPath: /part, subPath: part}]
        securityContext: {readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}, seccompProfile: {type: RuntimeDefault}}
      containers:
      - name: redis
        image: redis:8
        command: [redis-server, --protected-mode, "no", --save, "", --dir, /data, --appendonly, "yes"]
        resources: {limits: {memory: 500Mi}}
        volumeMounts:
        - {name: data, mountPath: /data}
        - {name: memory, mountPath: /memory}
        - {name: settings, mountPath: /settings}
        - {name: fixed, mountPath: /etc/colour, subPath: colour}
        livenessProbe: {exec: {command: [redis-cli, ping]}, periodSeconds: 1, timeoutSeconds: 60}
        readinessProbe: {tcpSocket: {port: 6379}, periodSeconds: 1, timeoutSeconds: 60}
        lifecycle:
          postStart: {exec: {command: [sh, -c, "echo postStart >>/data/runs; echo layer >/layer; echo memory >/memory/file"]}}
---
apiVersion: v1
kind: Service
metadata: {name: set}
spec: {selector: {app: set}, ports: [{port: 6379}]}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: set}
spec:
  selector: {matchLabels: {app: set}}
  template:
    metadata: {labels: {app: set}}
    spec:
      runtimeClassName: perch
      automountServiceAccountToken: false # or its second hop waits a minute
      containers: [{name: redis, image: "redis:8", command: [redis-server, --protected-mode, "no", --save, ""]}]
---
apiVersion: batch/v1
kind: Job
metadata: {name: job}
spec:
  backoffLimit: 0
  template:
    metadata: {labels: {app: job}}
    spec:
      runtimeClassName: perch
      restartPolicy: Never
      containers: [{name: redis, image: "redis:8", command: [redis-server, --save, ""]}]
