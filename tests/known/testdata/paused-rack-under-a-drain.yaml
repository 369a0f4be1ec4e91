# A rack of senders and a router hang while another rack is drained. One of those senders writes in bulk, and wakes with 12 s of messages due.
# It is sized for four cores.
name: paused-rack-under-a-drain
seed: 22
duration: 32s
fleet: {hosts: 32, hosts_per_rack: 4, tasks: 2700, store_replicas: 3, routers: 4, cache_entries: 400}
traffic:
  peers_per_host: 2000
  zipf: 0.9
  streams:
    - {name: open, count: 375, from: any, to: any, rate: 4, size: 100..1200}
    - {name: hot, count: 25, from: any, to: "hottest:4", rate: 20, size: 300}
    - {name: bulk, count: 4, from: any, to: "rack:2", rate: 80, size: 3000..8000}
    - {name: paused, count: 100, from: "rack:5", to: "rack:0", rate: 3, size: 200}
    - {name: drained, count: 300, from: any, to: "rack:0", rate: 5, size: 300}
    - {name: brief, count: 138, from: any, to: any, rate: 8, size: 100, lifetime: 300ms}
moves: {freeze: 30ms..300ms, state: 20000..500000}
network: {delay: 500us, jitter: 300us, loss: 0.002, duplicate: 0.004, hint_delay: 0ms..100ms}
events:
  - {at: 4s, pause: {nodes: "rack:5", for: 12s}}
  - {at: 5s, drain: {rack: 0, over: 9s, then: reuse}}
  - {at: 6s, pause: {nodes: "router:0", for: 11s}}
  - {at: 23s, cut: {nodes: "hosts:random:2", for: 4s, one_way: true}}
