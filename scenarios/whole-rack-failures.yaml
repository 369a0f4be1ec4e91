# `whole-rack`, losing the leader, a router and a target in mid-drain. The containers that the target had taken die with it, and are excused.
name: whole-rack-failures
seed: 1
duration: 10m
fleet: {hosts: 120, hosts_per_rack: 60, tasks: 3000, store_replicas: 5, routers: 4}
traffic: {zipf: 1.0}
containers:
  rack: 0
  client_hosts: 12
  link: 10Gbit
  groups:
    - {name: jvm, program: jvm, count: 300, data: 8MiB..48MiB, volume: 1MiB..4MiB, connections: 8, rate: 60}
    - {name: redis, program: redis, count: 1080, data: 8MiB..64MiB, volume: 1MiB, rate: 60}
    - {name: redis-aof, program: redis-aof, count: 360, data: 4MiB..16MiB, volume: 1MiB, rate: 60}
    - {name: memcached, program: memcached, count: 480, data: 8MiB..64MiB, volume: 1MiB, rate: 60}
    - {name: node, program: node, count: 480, data: 4MiB..32MiB, volume: 1MiB..4MiB, rate: 60}
    - {name: sqlite, program: sqlite, count: 300, data: 4MiB..32MiB, volume: 1MiB, rate: 40}
events:
  - {at: 10s, drain: {rack: 0, then: kill, when: drained}}
  - {at: 13s, kill: {nodes: "store:leader"}}
  - {at: 14s, kill: {nodes: "router:0"}}
  - {at: 15s, kill: {nodes: "host:60"}}
