# Every router loses its disk at once, and all fetch the table together while tasks keep moving.
name: herd-routers
seed: 8
duration: 30s
fleet: {hosts: 40000, processes: 400, hosts_per_rack: 60, tasks: 2000000, store_replicas: 5, routers: 16}
traffic:
  peers_per_host: 5000
  zipf: 1.0
  streams:
    - {name: warm, count: 20000, from: any, to: any, rate: 1, size: 100..1200}
    - {name: new, count: 1000, from: any, to: any, rate: 2, size: 200, lifetime: 2s}
events:
  - {at: 0s, migrate: {tasks: any, per_second: 6}}
  - {at: 8s, kill: {nodes: "routers:all", restart_after: 1s, disk: empty, reboot: true}}
