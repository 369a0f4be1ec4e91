# Three zones are 1 ms apart. A rack of one is being drained when another hangs for 6 s, and then wakes with all its old state: two replicas, two routers and 300 hosts.
name: zone-hang
seed: 21
duration: 20s
fleet: {hosts: 900, hosts_per_rack: 60, tasks: 45000, store_replicas: 5, routers: 6, zones: 3}
network: {zone_delay: 1ms}
traffic:
  peers_per_host: 5000
  zipf: 1.0
  streams:
    - {name: inbound, count: 2000, from: any, to: "rack:1", rate: 5, size: 100..1200}
    - {name: outbound, count: 2000, from: "rack:1", to: any, rate: 5, size: 100..1200}
    - {name: both-ends, count: 500, from: "rack:1", to: "rack:1", rate: 5, size: 200}
    - {name: rapid, count: 20, from: "rack:1", to: "rack:2", rate: 400, size: 100}
    - {name: idle, count: 3000, from: any, to: "rack:1", rate: 2, size: 200, active: [0s..2s, 14s..20s]}
    - {name: new, count: 300, from: any, to: "rack:1", rate: 5, size: 200, lifetime: 1s}
    - {name: bystanders, count: 1000, from: "rack:2", to: "rack:4", rate: 5, size: 200}
moves: {freeze: 0ms, state: 4096}
events:
  - {at: 5s, drain: {rack: 1, then: kill, when: drained}}
  - {at: 5080ms, pause: {nodes: "zone:0", for: 6s}}
