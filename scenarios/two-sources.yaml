# A thirtieth of `whole-rack`: two of its sources, two targets, and the same mix. Meet that one's targets here first, with 4 cores for each host.
name: two-sources
seed: 1
duration: 10m
fleet: {hosts: 4, hosts_per_rack: 2, tasks: 100, store_replicas: 5, routers: 4}
traffic: {zipf: 1.0}
containers:
  rack: 0
  client_hosts: 1
  link: 10Gbit
  groups:
    - {name: jvm, program: jvm, count: 10, data: 8MiB..48MiB, volume: 1MiB..4MiB, connections: 8, rate: 60}
    - {name: redis, program: redis, count: 36, data: 8MiB..64MiB, volume: 1MiB, rate: 60}
    - {name: redis-aof, program: redis-aof, count: 12, data: 4MiB..16MiB, volume: 1MiB, rate: 60}
    - {name: memcached, program: memcached, count: 16, data: 8MiB..64MiB, volume: 1MiB, rate: 60}
    - {name: node, program: node, count: 16, data: 4MiB..32MiB, volume: 1MiB..4MiB, rate: 60}
    - {name: sqlite, program: sqlite, count: 10, data: 4MiB..32MiB, volume: 1MiB, rate: 40}
events:
  - {at: 10s, drain: {rack: 0, then: kill, when: drained}}
