# One task that every host is sending to moves twice within 200 ms, through a host that is then killed.
# Senders are drawn uniformly, so ten streams for each host leave a host without one about once in 20 runs.
name: hot-task
seed: 9
duration: 12s
fleet: {hosts: 960, hosts_per_rack: 60, tasks: 48000, store_replicas: 5, routers: 4}
traffic:
  peers_per_host: 5000
  zipf: 1.0
  streams:
    - {name: fan-in, count: 9600, from: any, to: "hottest:1", rate: 1, size: 200}
    - {name: general, count: 1000, from: any, to: any, rate: 5, size: 200}
moves: {freeze: 0ms, state: 4096}
events:
  - {at: 5s, hop: {tasks: "hottest:1", count: 1, hops: 2, gap: 50ms, then: kill}}
