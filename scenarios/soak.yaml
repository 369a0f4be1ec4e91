# Half an hour of steady moves, churn and short streams. Add the faults with --random-faults 10s.
name: soak
seed: 1
duration: 30m
fleet: {hosts: 60, hosts_per_rack: 10, tasks: 6000, store_replicas: 5, routers: 3, cache_entries: 2000}
traffic:
  peers_per_host: 2000
  zipf: 1.0
  streams:
    - {name: general, count: 400, from: any, to: any, rate: 2, size: 100..1200}
    - {name: slow, count: 400, from: any, to: "hottest:100", rate: 0.1, size: 200}
    - {name: new, count: 50, from: any, to: "hottest:1000", rate: 2, size: 200, lifetime: 2s}
moves: {freeze: 0ms..50ms, state: 4096..65536}
events:
  - {at: 0s, migrate: {tasks: any, per_second: 10}}
  - {at: 0s, migrate: {tasks: "hottest:100", per_second: 2}}
  - {at: 0s, churn: {per_second: 20}}
