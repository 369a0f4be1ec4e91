# Every event, with hosts that share processes and a network that is not perfect.
name: every-event
seed: 1
duration: 12s
fleet: {hosts: 16, processes: 3, hosts_per_rack: 4, tasks: 320, store_replicas: 3, routers: 2}
traffic:
  peers_per_host: 100
  zipf: 1.0
  streams:
    - {name: general, count: 60, from: any, to: any, rate: 5, size: 64..3000}
    - {name: new, count: 10, from: any, to: "rack:1", rate: 5, size: 200, lifetime: 1s}
moves: {freeze: 0ms..10ms, state: 100..10000}
network: {delay: 200us, jitter: 200us, duplicate: 0.01, hint_delay: 0ms..20ms}
events:
  - {at: 0s, migrate: {tasks: any, per_second: 5, for: 6s}}
  - {at: 0s, churn: {per_second: 10, for: 6s}}
  - {at: 500ms, drain: {rack: 1, over: 500ms, then: reuse}}
  - {at: 1s, hop: {tasks: "hottest:4", count: 2, hops: 3, gap: 20ms, back: true, then: kill}}
  - {at: 2s, pause: {nodes: "host:0", for: 1s}}
  - {at: 2s, pause: {nodes: "router:1", for: 500ms}}
  - {at: 3s, kill: {nodes: "store:leader", restart_after: 500ms, disk: old, reboot: true}}
  - {at: 3s, kill: {nodes: "router:0", restart_after: 500ms, disk: empty}}
  - {at: 4s, cut: {nodes: "host:9", for: 1s}}
  - {at: 5s, cut: {nodes: "rack:3", from: "store:all", for: 500ms, one_way: true}}
  - {at: 6s, kill: {nodes: "host:10", restart_after: 500ms}}
