# Every router is cut off from the store, so it reads and reports by way of hosts. A rack is drained, and then dies.
name: routers-cut
seed: 1
duration: 14s
fleet: {hosts: 24, hosts_per_rack: 6, tasks: 1200, store_replicas: 3, routers: 3}
traffic:
  peers_per_host: 50
  zipf: 0
  streams:
    - {name: general, count: 300, from: any, to: any, rate: 3, size: 200}
    - {name: new, count: 200, from: any, to: "rack:1", rate: 3, size: 200, lifetime: 1s}
moves: {freeze: 0ms, state: 4096}
network: {loss: 0.01, duplicate: 0.02, jitter: 2ms, hint_delay: 0ms..300ms}
events:
  - {at: 1s, cut: {nodes: "routers:all", from: "store:all", for: 8s}}
  - {at: 2s, drain: {rack: 1}}
  - {at: 4s, kill: {nodes: "rack:1"}}
