# A rack is cut off while 3,000 of its peers move and their old hosts are switched off. Then it returns.
name: herd-rack
seed: 8
duration: 30s
fleet: {hosts: 40000, processes: 400, hosts_per_rack: 60, tasks: 2000000, store_replicas: 5, routers: 16}
traffic:
  peers_per_host: 5000
  zipf: 1.0
  streams:
    - {name: warm, count: 20000, from: any, to: any, rate: 1, size: 100..1200}
    - {name: stale, count: 6000, from: "rack:2", to: "rack:1", rate: 1, size: 200}
    - {name: inbound, count: 3000, from: any, to: "rack:2", rate: 1, size: 200}
events:
  - {at: 0s, migrate: {tasks: any, per_second: 6}}
  - {at: 2s, cut: {nodes: "rack:2", for: 20s}}
  - {at: 4s, drain: {rack: 1, over: 10s, then: kill, when: drained}}
