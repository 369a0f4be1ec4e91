# kestrel.yaml at two and a half times the hosts and five times the tasks, so a rack holds 6,000.
name: headroom
seed: 9
duration: 60s
fleet: {hosts: 100000, processes: 900, hosts_per_rack: 60, tasks: 10000000, store_replicas: 5, routers: 40}
traffic:
  peers_per_host: 5000
  zipf: 1.0
  streams:
    - {name: general, count: 75000, from: any, to: any, rate: 1, size: 100..1200}
    - {name: inbound, count: 6000, from: any, to: "rack:1", rate: 2, size: 200}
    - {name: outbound, count: 6000, from: "rack:1", to: any, rate: 2, size: 200}
    - {name: idle, count: 30000, from: any, to: "rack:1", rate: 1, size: 200, active: [0s..3s, 50s..60s]}
    - {name: hot, count: 10000, from: any, to: "hottest:5", rate: 1, size: 200}
    - {name: new, count: 1000, from: any, to: "rack:1", rate: 2, size: 200, lifetime: 2s}
moves: {freeze: 0ms, state: 4096}
events:
  - {at: 1s, migrate: {tasks: any, per_second: 28, for: 55s}}
  - {at: 1s, churn: {per_second: 425, for: 55s}}
  - {at: 5s, drain: {rack: 1, over: 30s, then: kill, when: drained}}
  - {at: 42s, hop: {tasks: "hottest:5", count: 2, hops: 2, gap: 100ms}}
