# Every router is cut off from the store as a drain begins, so its moves stay open. Then their sources die.
# No move begins once the store has missed the routers, so the rack has no more tasks than start at once.
name: routers-cut
seed: 1
duration: 14s
fleet: {hosts: 24, hosts_per_rack: 6, tasks: 240, store_replicas: 3, routers: 3}
traffic:
  peers_per_host: 50
  zipf: 0
  streams:
    - {name: general, count: 300, from: any, to: any, rate: 3, size: 200}
    - {name: new, count: 200, from: any, to: "rack:1", rate: 3, size: 200, lifetime: 1s}
moves: {freeze: 0ms, state: 4096}
network: {loss: 0.01, duplicate: 0.02, jitter: 2ms, hint_delay: 0ms..300ms}
events:
  - {at: 2s, cut: {nodes: "routers:all", from: "store:all", for: 7s}}
  - {at: 2s, drain: {rack: 1}}
  - {at: 4s, kill: {nodes: "rack:1"}}
