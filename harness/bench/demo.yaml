# What `perch demo` plays. It fits two cores.
name: demo
seed: 1
duration: 6s
fleet: {hosts: 12, hosts_per_rack: 4, tasks: 600, store_replicas: 3, routers: 2}
traffic:
  peers_per_host: 300
  zipf: 1.0
  streams:
    - {name: into the rack, count: 100, from: any, to: "rack:1", rate: 10, size: 200}
    - {name: out of the rack, count: 100, from: "rack:1", to: any, rate: 10, size: 200}
    - {name: idle until it is off, count: 100, from: any, to: "rack:1", rate: 5, size: 200, active: [0s..1s, 4500ms..6s]}
    - {name: bystanders, count: 50, from: "rack:0", to: "rack:2", rate: 10, size: 200}
moves: {freeze: 0ms, state: 4096}
events:
  - {at: 1500ms, drain: {rack: 1, over: 500ms, then: kill, when: drained}}
