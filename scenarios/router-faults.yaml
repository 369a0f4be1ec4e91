# New streams and cold caches lean on the routers, while each kind of router fault strikes in turn.
name: router-faults
seed: 1
duration: 22s
fleet: {hosts: 24, hosts_per_rack: 6, tasks: 2400, store_replicas: 3, routers: 3, cache_entries: 64}
traffic:
  peers_per_host: 50
  zipf: 0
  streams:
    - {name: general, count: 200, from: any, to: any, rate: 5, size: 200}
    - {name: draining, count: 200, from: any, to: "rack:1", rate: 2, size: 200}
    - {name: new, count: 100, from: any, to: any, rate: 5, size: 200, lifetime: 500ms}
moves: {freeze: 0ms, state: 4096}
events:
  - {at: 1s, migrate: {tasks: any, per_second: 30, for: 19s}}
  - {at: 2s, cut: {nodes: "router:0", from: "store:all", for: 3s}}
  - {at: 2s, drain: {rack: 1, over: 8s, then: kill}}
  - {at: 6s, pause: {nodes: "router:1", for: 2s}}
  - {at: 9s, kill: {nodes: "routers:all", restart_after: 100ms, disk: empty}}
  - {at: 13s, kill: {nodes: "store:majority", restart_after: 4s}}
  - {at: 14s, kill: {nodes: "router:2", restart_after: 500ms, disk: old, reboot: true}}
