version: 1
replicas:
  - 192.0.2.1:7400
  - 192.0.2.2:7400
