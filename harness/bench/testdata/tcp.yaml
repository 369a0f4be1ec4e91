# Real sockets through a drain and repeated moves, with connections that open and close all the while.
name: tcp
seed: 1
duration: 4s
fleet: {hosts: 6, hosts_per_rack: 2, tasks: 36, store_replicas: 1, routers: 1}
traffic:
  transport: tcp
  peers_per_host: 20
  zipf: 1.0
  streams:
    - {name: inbound, count: 100, from: any, to: "rack:1", rate: 5, size: 100..1200}
    - {name: outbound, count: 10, from: "rack:1", to: any, rate: 100, size: 1..20000}
    - {name: new, count: 10, from: "rack:1", to: "rack:1", rate: 50, lifetime: 50ms}
events:
  - {at: 200ms, drain: {rack: 1, then: kill, when: drained}}
  - {at: 1s, hop: {tasks: "hottest:3", count: 3, hops: 3, gap: 20ms, back: true}}
  - {at: 2s, pause: {nodes: "host:0", for: 200ms}}
  - {at: 3s, kill: {nodes: "host:5", restart_after: 200ms}}
