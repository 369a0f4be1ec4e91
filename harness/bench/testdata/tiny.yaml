name: tiny
seed: 1
duration: 2s
fleet: {hosts: 4, hosts_per_rack: 2, tasks: 40, store_replicas: 1, routers: 1}
traffic:
  peers_per_host: 20
  streams:
    - {name: inbound, count: 20, from: any, to: "rack:1", rate: 10, size: 200}
events:
  - {at: 200ms, drain: {rack: 1, then: kill}}
