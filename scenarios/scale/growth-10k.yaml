# The steady state. The three growth files differ only in their hosts, each of which has one stream on average.
name: growth-10k
seed: 7
duration: 20s
fleet: {hosts: 10000, processes: 400, hosts_per_rack: 60, tasks: 2000000, store_replicas: 5, routers: 16}
traffic:
  peers_per_host: 5000
  zipf: 1.0
  streams:
    - {name: general, count: 10000, from: any, to: any, rate: 1, size: 100..1200}
events:
  - {at: 0s, migrate: {tasks: any, per_second: 6}}
  - {at: 0s, churn: {per_second: 170}}
