# The drain with states of up to 2 MB, 3 GB in all, which no source can send at the pace that the store starts moves.
name: large-state
seed: 1
duration: 20s
fleet: {hosts: 960, hosts_per_rack: 60, tasks: 48000, store_replicas: 5, routers: 4}
traffic:
  peers_per_host: 5000
  zipf: 1.0
  streams:
    - {name: inbound, count: 2000, from: any, to: "rack:1", rate: 5, size: 100..1200}
    - {name: outbound, count: 2000, from: "rack:1", to: any, rate: 5, size: 100..1200}
    - {name: both-ends, count: 500, from: "rack:1", to: "rack:1", rate: 5, size: 200}
    - {name: rapid, count: 20, from: "rack:1", to: any, rate: 400, size: 100}
    - {name: idle, count: 3000, from: any, to: "rack:1", rate: 2, size: 200, active: [0s..2s, 14s..20s]}
    - {name: new, count: 300, from: any, to: "rack:1", rate: 5, size: 200, lifetime: 1s}
    - {name: bystanders, count: 1000, from: "rack:2", to: "rack:3", rate: 5, size: 200}
moves: {freeze: 0ms, state: 4096..2000000}
events:
  - {at: 5s, drain: {rack: 1, then: kill, when: drained}}
