# What `perch demo server` plays. Where redis is not installed, memcached takes its place.
name: demo-server
seed: 1
duration: 2m
fleet: {hosts: 2, hosts_per_rack: 1, tasks: 1, store_replicas: 1, routers: 1}
traffic: {zipf: 1.0}
containers:
  after: 2s
  groups:
    - {name: server, program: redis, count: 1, data: 64MiB, volume: 1MiB, connections: 4, rate: 1000}
events:
  - {at: 2s, drain: {rack: 0, then: kill, when: drained}}
